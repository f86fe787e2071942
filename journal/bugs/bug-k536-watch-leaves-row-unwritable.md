# K536: with only watches, one conflict makes the row unwritable

Status: fixed

**Found by** an independent test of the npm package, on release 0.4.0.

**How it showed.** Each later edit of the row was blocked, without an event.

**Cause.** `require_failed_entries` made a new write require each unreported refusal whose keys it used, also the keys of cells. A watch never reports a refusal.

**Fix.** A write that begins after a refusal has read the committed rows. It is blocked only if it names a row of the refused write, and never by a cell. See [the decision](../decisions/unkeyed-dependencies.md).

**Cost.** K685 remains for inserted keys.

**Test.** `browser/watch_leaves_row_unwritable_after_conflict`.
