# K102: writes commit out of order behind a repeated id

Status: fixed

## Found by
A model tester of histories under load and faults.

## Symptom
Writes commit out of order behind a repeated id.

## Cause
An exchange waited only for the last write in flight, whose old record already existed.

## Fix
Nothing is sent behind several writes in flight that end with such an id.

## Cost
Less pipelining with supplied ids.

## Tests
In `testing/cases/`: `outbox/writes_commit_out_of_order_behind_a_repeated_id`.
