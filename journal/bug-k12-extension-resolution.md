# K12: resolving an offline COMMIT attaches a 1:1 row to another device's row

Status: partly fixed. A resolution still does not check what the COMMIT only read.

## Found by
Known from the development of 0.2.0, and reproduced by a model tester of the known issues.

## Symptom
A job and a detail row shared an id without a foreign key. `mine` renumbered the job, and left the detail with the other
device's job.

## Cause
The check for an ambiguous number skipped the rowids of other tables.

## Fix
It covers an inserted INTEGER PRIMARY KEY, unless both rows get the same new number, or a foreign key connects the two
tables.

## Cost
Two unrelated new rows with one rowid need `lazypage_retry(id, 1)` if only one of them is renumbered.

## What remains
The COMMIT is refused after any other commit, so only the application's own `mine` applies it. But the conflict cannot
list a row that was only read. Two designs were examined, and neither was built. The pages that SQLite read would list
every neighbouring row, also where two devices assign different columns, which must merge. A trace gives SQL, but the
reads of a write statement cannot be repeated without its writes.

## Tests
`known/k12_extension_resolution`, and `test_table_that_shares_the_rowids_of_another`.
