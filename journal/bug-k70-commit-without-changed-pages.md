# K70: the extension acknowledges a stale COMMIT that changes no page

Status: partly fixed. Without update-hook events, a resolution omits an assignment of the current value. A rolled-back UPDATE counts as one, which is a regression.

## Found by
A model tester of the connectors.

## Symptom
An UPDATE to the value that the stale snapshot had reported one row and committed. Nothing was sent, and the servers
kept the other device's value.

## Cause
SQLite writes no page for equal bytes, and the VFS took a transaction without pages for a read.

## Fix
A transaction that ran a write statement commits as a `strict` write without pages. That alone only reports the refusal:
`mine` would then apply nothing. So the extension sets `sqlite3_update_hook`, reads the assigned columns from the
running statement, and stores those assignments with the COMMIT.

The hook's argument is null, because some wrappers dereference the previous argument when they set their own hook. Each
connection therefore has its own function.

## Cost
Such a write takes a round trip and an LSN. SQLite reports no rows of WITHOUT ROWID tables, and an attached volume or a
connection with its own hook has none. There the COMMIT is refused and listed, but its resolution omits an assignment of
the current value. An assignment that was rolled back to a savepoint is listed as one of the current value.

## Tests
`connectors/extension_acknowledges_stale_commit_without_changed_pages`, and `test_recovery_checks.py` of the extension.
