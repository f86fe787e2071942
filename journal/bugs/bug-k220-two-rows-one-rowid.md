# K220: two resolutions give two rows one rowid

Status: fixed

## Found by
A model tester of the clients.

## Symptom
The second row was renumbered again, and its later note and UPDATE committed on the first.

## Cause
The free rowid was read without the queued writes. And a renumbering covered only blocked dependents, not one that had
failed by itself.

## Fix
It reads with the queued writes, and rewrites every failed dependent.

## Cost
None.

## Tests
`extension/extension_renumbers_two_rows_to_one_rowid`, and
`test_commit_with_its_own_conflict_follows_a_second_renumbering`.
