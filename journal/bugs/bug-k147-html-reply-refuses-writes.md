# K147: an HTML reply refused all queued writes

Status: fixed

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** One proxy answered 200 with HTML during a sync, and every queued write ended as refused. Neither that
nor a 404 failed over.

**Cause.** The frame decoder's `LimitExceeded` was passed on as a server's rejection.

**Fix.** An undecodable reply or a 404 is `Unavailable`, and the next endpoint is tried. `UnsupportedVersion` needs a
404 from every endpoint.

**Cost.** None.

**Tests.** `browser/browser_html_reply_cancels_queued_writes`.
