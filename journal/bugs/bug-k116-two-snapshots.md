# K116: one DB-API transaction reads two snapshots

Status: fixed

## Found by
A model tester of the connectors.

## Symptom
After BEGIN, a pragma, `create_function` or a failed first write made the next read see a newer snapshot.

## Cause
Each ended the read transaction, to get its token or another session.

## Fix
The read transaction restarts on the same view, and is kept until the first write has run.

## Cost
None.

## Tests
`reads/read_transaction_changes_snapshot_after_setting`, `reads/failed_first_write_changes_read_snapshot`.
