# The browser client

## Waiting for the network
SQLite needs a page inside a synchronous call. In a spike, aborting and rerunning on each miss took 9.1 s
for a scan of 1,005 pages, against 4.0 s for one synchronous request per page. `Atomics.wait` on a second
worker needs cross-origin isolation. So requests are synchronous, and prefetch by query makes them few.

The costs: a reply is usable only when complete, and the worker serves nothing else meanwhile. The
client's backoff would block all tabs' offline reads for 30 s, so when no endpoint answers, sleeping
advances the client's clock instead. Advancing it right at the failure was tried first, and the
application then saw "no progress within 30s" in place of the network error.

## Tabs
One OPFS handle per file means one owner.

| Option | Verdict |
| --- | --- |
| A SharedWorker | Has no synchronous OPFS handles. |
| The page holds the lock and relays calls | A busy main thread stalls every tab. |
| The worker holds the lock and the channel | Chosen. |

A frozen page would keep both, so it terminates its worker on `freeze`. Stealing the lock would not free
the handles.

Found by the tests:
- A reloading owner's requests are aborted before its worker ends, and it answered other tabs with
  `Unavailable`. It now pings its page before it reports that error; a closing page never answers, and
  the next owner gets the call.
- The freeze test at first froze nothing, because Playwright keeps pages visible. Only its assertion that
  the lock had moved showed this.

There are no interactive transactions: a tab that stopped in the middle of one would block the others.
