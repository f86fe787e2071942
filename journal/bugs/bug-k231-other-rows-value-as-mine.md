# K231: A conflict listed another row's value as mine

Status: fixed

**Found by:** A model tester of the clients and connectors.

**How it showed.** After a rowid was reused, `mine` of the deleted row was the new row's value.

**Cause.** `mine` is read from the rebased row, which was the unrelated one.

**Fix.** A row that the other device has deleted keeps its recorded value.

**Test.** The case `conflicts/conflict_lists_other_rows_value_as_mine`.
