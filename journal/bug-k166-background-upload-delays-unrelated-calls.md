# K166: a background upload delays unrelated calls

Status: open

## Found by
A model tester of the replica and outbox.

## Symptom
A background upload delays unrelated reads and writes.

## Cause
They request a sync, which ends only with the upload.

## Fix
Not attempted.

## Tests
In `testing/cases/`: `device/background_upload_delays_unrelated_calls`.
