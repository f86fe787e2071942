# K227: an INSERT without a rowid revives an older `last_insert_rowid()`

Status: fixed

## Found by
A model tester of the clients.

## Symptom
After a queued INSERT without a local run, and one into a WITHOUT ROWID table, a note committed under an older job.

## Cause
Every INSERT marked the counter as known.

## Fix
An unknown counter is 0, and stays unknown until SQLite has changed it.

## Cost
None.

## Tests
`test_an_insert_without_a_rowid_leaves_the_last_rowid_unknown`, and
`clients/unknown_last_insert_rowid_returns_older_row`.
