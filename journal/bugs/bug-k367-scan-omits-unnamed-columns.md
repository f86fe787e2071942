# K367: an offline COMMIT does not check `x IN table` or a hidden rowid

Status: fixed

Found by a model tester of the clients. With a REAL parameter or in a trigger, the conflict had no rows, and the manual's recovery committed an outdated value.

**Cause.** Such a read is compared by the columns that it names. `IN table` names none, and a hidden rowid was selected only without a primary key.

**Fix.** `IN table` names every column of that table. The hidden rowid is compared if the SQL names it, or if the reads are unknown.

**Cost.** Such a COMMIT also conflicts with a REPLACE that changes only the rowid.

**Test.** `extension/scan_omits_unnamed_columns`.
