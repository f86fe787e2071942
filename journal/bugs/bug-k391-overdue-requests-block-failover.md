# K391: overdue browser requests block failover

Status: fixed

Found by a model tester of the fix of K365, which caused it. With three open volumes and two unresponsive endpoints behind one HTTP/1.1 origin, every sync got `Unavailable`.

**Cause.** An overdue request stayed open if its worker had fewer than six. Each volume has its own worker, and all share the browser's six connections.

**Fix.** Each open request holds a shared Web Lock, and the check counts its holders.

**Cost.** One lock request for each HTTP request, which does not wait for it. The application's own requests are not counted.

**Tests.** `browser/browser_overdue_requests_block_failover`.
