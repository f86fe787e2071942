# K535: after a killed worker, its successors can never write the row of its refused write

Status: fixed

**Found by** an independent test of the server-side connectors, on release 0.4.0.

**How it showed.** Each transaction on that row raised `Blocked`, also after restarts.

**Cause.** `require_failed_entries` made a new write require each unreported refusal whose keys it used, also the keys of cells. No ORM reports a refusal.

**Fix.** A write that begins after a refusal has read the committed rows. It is blocked only if it names a row of the refused write, and never by a cell. See [the decision](../decisions/unkeyed-dependencies.md).

**Rejected.** Marking refusals as reported in implicit syncs would let a stale rowid reach another row.

**Cost.** K685 remains for inserted keys.

**Test.** `python/killed_worker_blocks_row_of_successor`.
