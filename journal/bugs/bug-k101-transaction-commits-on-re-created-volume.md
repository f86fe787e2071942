# K101: a transaction commits on a re-created volume

Status: fixed

## Found by
A model tester of system assumptions and the Rust API.

## Symptom
A transaction that is open across a reset commits on the new volume.

## Cause
The commit did not compare the transaction's volume with the replica's.

## Fix
It fails with `VolumeRecreated`.

## Cost
None.

## Tests
In `testing/cases/`: `sync/open_transaction_commits_to_recreated_volume`.
