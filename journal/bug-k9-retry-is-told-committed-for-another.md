# K9: a retry is told committed for another copy's force

Status: open

## Found by
A model tester of the known issues.

## Symptom
A copy's retry is told "committed" for another copy's force.

## Cause
A force kept the digest of the write.

## Failed attempt
A force got its own digest, so that the other copy's retry became `Unknown`. The stress test then failed 7 of 24 runs, and in
two a write was applied twice, probably because that copy retried its `Unknown` write under a new id. That is worse than this
bug, so the change was undone.

## Tests
In `testing/cases/`: `known/k09_retry_reported_as_other_copys_force`.
