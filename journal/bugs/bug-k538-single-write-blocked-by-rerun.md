# K538: a single ORM write fails with `Blocked` while another request's transaction runs again

Status: fixed

**Found by** an independent test of the npm package, on release 0.4.0.

**How it showed.** `SET stock = stock + 10` threw `Blocked` in 100 of 100 rounds, although it had read nothing.

**Cause.** `retry_on_head` made the write depend on the attempt in flight.

**Fix.** It first waits for the `strict` and `checked` writes whose outcomes other calls await.

**Rejected.** Repeating it after `Blocked`, for the reason in [write-cancellation.md](../decisions/write-cancellation.md).

**Cost.** One round trip beside such a write, also if that concerns other tables.

**Test.** `browser/single_orm_write_is_blocked_by_rerun`.
