# K926: a queued INSERT stores a dropped column's value in a new column

Status: fixed

**Found by** an independent test of the fix of K539, which caused it. No release has it.

**How it showed.** An INSERT without a column list was queued. A migration dropped the last column `is_urgent` and added `is_paid`. The write committed with `is_paid = 1`.

**Cause.** Any unknown column in the position of a missing one counted as its new name.

**Fix.** It counts only if it has its constant default.

**Cost.** As in release 0.4.0, a rename refuses an INSERT that gives the column a value by position, or leaves it to a default that is an expression.

**Tests.** `writes/k926_insert_stores_value_in_replacing_column`.
