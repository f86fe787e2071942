# K411: an edit of a device's own new sequential row conflicts

Status: fixed

Found by a model tester of a fix of K13, which caused it. One online device deleted the last row of a sequential table, inserted a row, and edited it
by the returned number. The edit conflicted in 12 of 30 runs.

**Cause.** That fix listed sequential numbers as assignments, and searched the outbox for the device's own. By the tester's reading, the automatic sync
can drop the committed insert from the outbox after the edit has run on the older snapshot, and before that search.

**Fix.** That fix is reverted.

**Cost.** K13 applies to sequential tables again (`rowids/k13_equal_row_of_sequential_table`).

**Test.** `rowids/own_sequential_number_conflicts`.
