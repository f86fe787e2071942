# K64: a repeated id returns the rows of another run

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
A repeated transaction id returns the rows and rowid of a run that never committed, and later writes build on them. An immediate
repetition can return no rows, without `is_truncated`.

## Cause
The result of the local run was returned for any successful outcome.

## Fix
Local rows are returned only if the commit is exactly the local pages. Otherwise the rows are those of the outcome, and a `strict`
write sends its rows for that record. The replica keeps the latest 32 KiB of outcomes of supplied ids, which answer an offline repetition.

An offline device cannot know that another one has used the id. Guards block queued and open writes that name a row which the commit
lacks. After the outcome, the replica stores such rows, and refuses the first write that names each.

## Cost
A `strict` write uploads up to 8 KiB of rows. Outcomes carry hashes of the inserted rows. After such a repetition, one write that
contains the void rowid is refused even if it means something else by that number.

## Attempts that failed
The first fix guarded only the writes that were made before the outcome. Reporting the repetition as `Unknown` was rejected, because
it has committed, and forcing it would apply it twice.

## Tests
In `testing/cases/`: `rowids/repeated_transaction_id_returns_other_rowid`,
`outbox/repeated_strict_write_returns_rows_of_a_discarded_run`, `browser/browser_repeated_write_returns_wrong_rowid`,
`outbox/write_built_on_a_repeated_id_changes_another_row`, `outbox/repeated_id_returns_first_rows`, `rowids/rowid_of_offline_repetition_names_another_row`.
