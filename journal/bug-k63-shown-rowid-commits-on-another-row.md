# K63: a shown rowid commits on another row

Status: partly fixed. In a `script` INSERT ... SELECT whose source has changed, a random key can still go to another row, and so can the rowid of a row that was replaced in place.

## Found by
A model tester of other reports' leads.

## Symptom
A rowid or random key that a read showed commits on another row, which the next write then changes.

## Cause
Rowids and random values are assigned by position, and a skipped trigger or other data shift the positions.

## Fix
A recording lists the rows that got reserved rowids. If rows have moved, the server runs the script again and gives them
substitute ids. A replay with shiftable rowids is unreadable, and a random value after a skipped trigger that takes some is
`NotResident`. A queued write that names a row which did not commit is blocked.

## Cost
Up to three runs of such a script, and 4 bytes for each of the first 64 rows.

## Attempts that failed
Identifying a row by all its values replaced rowids after an unrelated edit of the source, as a model checker found. Equal counts
without a moved row now keep their ids. An edited row and a replaced one
cannot be told apart without the source's key.

## Tests
In `testing/cases/`: `siblings/checked_write_commits_other_rowids_than_shown`,
`device/shown_rowid_belongs_to_another_row_after_commit`, `sql/script_rowid_moves_to_another_row`,
`siblings/skipped_trigger_shifts_random_keys`, `writes/shown_rowid_changes_with_unrelated_value`,
`writes/shown_key_commits_on_another_row`.
