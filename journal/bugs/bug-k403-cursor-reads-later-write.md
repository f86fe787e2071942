# K403: an offline COMMIT does not check what an open cursor reads after a write

Status: fixed

Found by a model tester of the extension's fixes. An UPDATE made a later row match an open cursor. Another device changed that row, and the recovery committed an outdated sum.

**Cause.** The log had a query only at its start, so it was compared only on the base.

**Fix.** Each open cursor is logged again after each write.

**Cost.** Such a query counts as one between writes. Unless it only filters rows, its table is compared: a loop over `ORDER BY id LIMIT 5`
that updates each row now conflicts with another device's INSERT beyond those rows.

**Test.** `extension/cursor_reads_later_write`.
