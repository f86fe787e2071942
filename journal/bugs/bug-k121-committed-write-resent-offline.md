# K121: a committed write ran again after a takeover

Status: fixed

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** After a takeover and going offline, reads showed a committed increment twice, and a committed INSERT
failed on its unique key.

**Cause.** A resent call asked the servers for its outcome, and took a failed lookup for "not committed".

**Fix.** The owner records each tab's last started write call (`js/started-writes.js`). A resent call that had started
never runs again. It follows its outbox entry, or asks the servers, or fails with `Unavailable`. One that had not
started runs without a lookup. A resent resolution, retry or discard that fails is `Unavailable` too, since it may have
been applied.

**Cost.** A new file `started-writes` of at most 64 KiB, with two small writes without a flush for each write call.

**Tests.** `browser/browser_committed_write_resent_offline`. No test covers the resent resolution.

**Independent check.** A model tester showed that a resent `retry` write now threw `StaleSnapshot`
(`browser/browser_retry_write_is_stale_after_takeover`). It now runs again.
