# K64: a repeated id returns the rows of another run

Status: partly fixed. An offline repetition returns a rowid of its own run, and a write that is made after the next sync can still name it. A repeated `strict` write has `is_truncated` instead of its rows once it has left the outbox, which C9 allows only above 8 KiB.

## Found by
A model tester of the replica and outbox.

## Symptom
A repeated transaction id returns the rows and rowid of a run that never committed, and later writes build on them. An immediate
repetition can return no rows, without `is_truncated`.

## Cause
The result of the local run was returned for any successful outcome.

## Fix
Local rows are returned only if the commit is exactly the local pages. Otherwise the rows are the server's, or `is_truncated`. The
entry stores them for an immediate repetition. Guards block queued and open writes that name a row which the commit lacks.

## Cost
A repeated `strict` write has no rows, since the servers never had them. Outcomes carry hashes of the inserted rows.

## Tests
In `testing/cases/`: `device/repeated_transaction_id_returns_other_rowid`,
`history/repeated_strict_write_returns_rows_of_a_discarded_run`, `browser/browser_repeated_write_returns_wrong_rowid`,
`history/write_built_on_a_repeated_id_changes_another_row`, `writes/rowid_of_offline_repetition_names_another_row`.
