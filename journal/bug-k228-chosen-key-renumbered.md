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
`clients/extension_renumbers_key_that_application_chose`, and `test_only_a_key_that_is_left_to_sqlite_is_renumbered`.

## Follow-up
The first fix missed a key that an UPDATE assigned. A new rowid that has events, but no INSERT, now counts as supplied.
The case is `extension/updated_key_is_renumbered`.

Two more keys count as supplied, so a collision of them is refused where 0.2.0 renumbered it: a NULL that
`INSERT ... SELECT` reads from a column, and an earlier rowid that the application binds as the key of a table without
a foreign key.
