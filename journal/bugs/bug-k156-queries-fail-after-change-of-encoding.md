# K156: queries fail after a change of encoding

Status: fixed

## Found by
A model tester of system assumptions and the Rust API.

## Symptom
Every query fails after the volume is imported again in another encoding.

## Cause
A pooled connection keeps the first encoding that it reads.

## Fix
Connections are pooled by the volume's identity.

## Cost
None.

## Tests
In `testing/cases/`: `sync/replica_is_unreadable_after_encoding_change`.
