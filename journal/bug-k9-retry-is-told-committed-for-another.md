# K9: a retry is told committed for another copy's force

Status: fixed

## Found by
A model tester of the known issues.

## Symptom
A copy's retry is told "committed" for another copy's force.

## Cause
A force kept the digest of the write.

## Fix
A force has its own digest, so the retry becomes `Unknown`.

## Cost
Repeating the original call after a force gives `TransactionIdReused`.

## Tests
In `testing/cases/`: `known/k09_retry_reported_as_other_copys_force`.
