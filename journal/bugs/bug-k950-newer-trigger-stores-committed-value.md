# K950: a newer trigger that stores the committed value does not count

Status: fixed for an INSERT trigger that always assigns the column; open for other triggers and for views (`conflicts/k950_newer_trigger_stores_committed_value`)

**Found by** an independent test of the fixes of K526 and K739. In release 0.4.0, no newer write counts.

**How it shows.** A job's price is 0. An event with price 9 is refused, and a newer event with price 0 commits. A trigger copies each price to the job. "mine" stores 9.
A newer UPDATE of a view has the same result. A direct UPDATE with the committed value does count.

**Cause.** The recording of a trigger's UPDATE has all columns of the row, and SQLite does not report which of them it assigns. Only the changed ones count.

**Fix.** The replica stores a fourth hash for an unchanged cell, if an INSERT's triggers have updated only that row of its table, and the compiled write names the column.
A resolution counts it if the column is a copy, and every SET clause for that table in the triggers of other tables assigns it.

**Cost.** A retry has no schema when it releases blocked writes. One that expects the value of such a cell stays blocked, and needs a retry of its own.

**Test.** `conflicts/k950_newer_copy_of_committed_value`, of whose 72 checks 32 fail without the fix.

**Rejected.** Counting each column that the compiled statement can write would lose an older assignment: a trigger whose WHEN is false is compiled too, and the trigger
of a view usually assigns all columns.
