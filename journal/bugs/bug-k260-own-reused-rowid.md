# K260: a COMMIT's own reused rowid counts as taken

Status: fixed

## Found by
A model tester of applications.

## Symptom
After rows with a TEXT key were deleted and inserted, `mine` was refused although no other device had changed the table.

## Cause
A DELETE by key does not name its hidden rowid, so the row that it was about to delete counted as foreign.

## Fix
The renumbering looks that rowid up.

## Cost
One query for each such DELETE.

## Tests
`own_reused_rowid_counts_as_taken`.
