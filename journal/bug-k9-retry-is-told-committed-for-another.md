# K9: a retry is told committed for another copy's force

Status: fixed

## Found by
A model tester of the known issues.

## Symptom
A copy's retry is told "committed" for another copy's force.

## Cause
A force kept the digest of the write.

## Fix
The outcome says whether its run had no expectations and no read token. A retry that has either then becomes `Unknown`.

## Cost
One byte in each outcome. The retry is `Unknown` even if the force stored the same values.

## Attempts that failed
A force got its own digest. In the stress test a write was then applied twice, because forcing an `Unknown` write gave it a new id.
That second fault was independent of the digest (K98).

## Tests
In `testing/cases/`: `known/k09_retry_reported_as_other_copys_force`.
