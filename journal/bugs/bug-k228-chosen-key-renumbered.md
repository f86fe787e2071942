# K228: `mine` renumbers a key that the application chose

Status: fixed

## Found by
A model tester of the clients.

## Symptom
A booking for the day after the last one moved to the next day.

## Cause
Any successor of the highest rowid counted as SQLite's choice.

## Fix
The update hook reads from the running INSERT whether it leaves the key out, or gives NULL or `last_insert_rowid()` for
it.

## Cost
Each run of a write expands its SQL once. Without the hook (see K70), and for a trigger's row, the old rule applies.

## Tests
`extension/extension_renumbers_key_that_application_chose`, and `test_only_a_key_that_is_left_to_sqlite_is_renumbered`.

## Follow-up
The first fix missed a key that an UPDATE assigned. A new rowid that has events, but no INSERT, now counts as supplied.
The case is `extension/updated_key_is_renumbered`.

The first fix also refused a NULL that `INSERT ... SELECT` read from a column. If the SQL does not show who chooses the key,
the replay (see K70) now does: `extension/k228_selected_null_key_is_not_renumbered`. A row after one that the same transaction
inserted and deleted is now renumbered too.

An earlier rowid that the application binds as the key of a table without a foreign key counts as its choice, as the manual
says. It cannot be told from a number that happens to be equal. 0.2.0 renumbered it.
