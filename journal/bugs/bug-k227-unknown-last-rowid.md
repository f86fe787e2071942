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
`rowids/unknown_last_insert_rowid_returns_older_row`.

## Follow-up
The first fix missed an INSERT that runs at the commit, so 0 was stored. The device cannot know whether it sets the
rowid. The script now has a guard before the statement that reads the counter. The case is
`extension/unknown_last_insert_rowid_commits_zero`.
