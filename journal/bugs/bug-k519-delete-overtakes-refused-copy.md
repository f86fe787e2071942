# K519: a DELETE overtakes the refused write that copies its rows

Status: fixed

**Found by** an independent test of refused writes and their resolution, on release 0.4.0.

**How it showed.** A device copied a draft into a report, and then deleted the draft. The copy was refused, and the DELETE committed. A force or "mine" then copied no row.

**Cause.** Keys cover only the rows that a write changes, so there was no write-after-read dependency.

**Fix.** The accesses of a write list what it copies or searches. A later write that changes this depends on it. In the row that an UPDATE changes, the cells that it reads are keys. See [the decision](../decisions/unkeyed-dependencies.md).

**Rejected.** Counting every column that a write reads: the triggers and read tokens of ordinary edits would make all edits of a table depend on each other.

**Cost.** A refused copy, or a refused UPDATE or DELETE without a primary key in its condition, also blocks changes of other rows in the columns that it reads. K686 remains. A later INSERT does not depend on a `checked` write that searches its table, so a force of that write also reaches the new row (seed 3036 of the generator).

**Test.** `outbox/delete_overtakes_refused_copy_of_its_rows`, `outbox/generated_dependencies`.
