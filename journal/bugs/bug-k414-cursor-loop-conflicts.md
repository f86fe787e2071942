# K414: a loop over a cursor conflicts with another table

Status: fixed. The cursor is checked by the key ranges that it has accessed: [extension-read-ranges.md](../decisions/extension-read-ranges.md)

Found by a model tester of the fix of K403. Offline, a transaction of the extension updated each row of an open cursor on a partly resident table. With LIMIT,
DISTINCT, GROUP BY, a view, a subquery or a CTE, another device's insert into an unrelated table gave a conflict. `mine` resolves it.

**Cause.** That fix cannot check such a cursor without the missing pages, so any commit conflicts. It is kept, since K403 committed wrong data.

**Test.** `extension/k414_cursor_loop_conflicts_with_other_table` is expected to fail.
