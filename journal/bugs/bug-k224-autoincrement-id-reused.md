# K224: a recovered COMMIT reuses a deleted AUTOINCREMENT id

Status: fixed

## Found by
A model tester of the clients.

## Symptom
An invoice committed under the id of one that another device had inserted and deleted.

## Cause
A rowid counted as taken only if a row had it.

## Fix
A guard compares the table's counter, and the renumbering does too.

## Cost
None.

## Tests
`extension/extension_recovery_reuses_autoincrement_id`, and `test_later_commits_follow_a_row_that_is_renumbered_twice`.
