# K9: a retry is told committed for another copy's force

Status: fixed

## Found by
A model tester of the known issues.

## Symptom
A copy's retry is told "committed" for another copy's force.

## Cause
A force kept the digest of the write.

## Fix
The outcome says whether its run lacked an expectation, and whether it lacked a read token. A retry that has such a condition gets
that outcome, marked as forced: a sync lists it in `forced` instead of `committed`, and its result has `is_forced` and the rows of the force.

## Cost
Three bytes in each outcome, and a field in the results of a sync and of a write. The retry is marked even if the force stored the
same values. A caller that waits for the retry and reads only its status sees `Committed`, which is the first outcome of that id (P2.3).

## Attempts that failed
A force got its own digest. In the stress test a write was then applied twice, because forcing an `Unknown` write gave it a new id.
That second fault was independent of the digest (K98).

The retry then became `Unknown` with `TransactionIdReused`. That error says that a different write has committed, although the same
write has, at a known LSN. The promise check reported `UnfoundedRefusal`, and the stress test a refusal of a committed id. Both were
given an exception, which is removed again. A new error kind would have passed the promise check only by its name.

One flag for "no expectation and no token" missed a force that keeps the expectation of a `strict` insert and drops the token.

## Tests
In `testing/cases/`: `outbox/k09_retry_reported_as_other_copys_force`. Also `retry_of_a_write_that_another_copy_has_forced_is_reported_as_forced`.
