# K79: a token refresh reordered a tab's writes

Status: fixed

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** With an expired token, `execute(first)` and `queue(second)` on one row both succeeded, and the row
ended as "first".

**Cause.** The first write failed with `TokenExpired` on its page fetch and left the write log. The tab refreshed the
token and sent it as a new call, behind the second.

**Fix.** The owner asks the tab for a token from within the write call, which keeps its position. A tab never repeats a
write that is not in the outbox.

**Cost.** Later writes wait for the refresh, for at most `timeoutMs`. An exception of `refreshToken` is now the `cause`
of a `TokenExpired` error, which says whether the write is queued.

**Tests.** `browser/browser_token_refresh_reorders_writes`; `bindings/browser/tests/write-calls.test.js`, in both
builds.

**Attempts.** `Client::with_token_refresher` was not used: it holds a mutex during the callback, which a second
coroutine cannot wait for.
