# K55: an implicit sync counts a refusal as reported

Status: fixed

## Found by
A model tester of the connectors.

## Symptom
An implicit sync counts a refusal as reported. The next write by rowid changes another device's row.

## Cause
The extension, the DB-API and `lazypage sql` called `sync` and dropped its report.

## Fix
They call `sync_before_write`. A new write also requires an unreported failure whose cells it uses.

## Cost
An online `script` write runs on the device while a failure is unreported.

## Attempts that failed
At first, one unreported `strict` insert blocked every later write, as a model checker found. It now blocks those that name or use
its rows.

## Tests
In `testing/cases/`: `extension/implicit_sync_hides_refused_insert`, `cli/sql_command_deletes_row_that_refused_its_insert`,
`outbox/unreported_refusal_blocks_all_later_writes`.
