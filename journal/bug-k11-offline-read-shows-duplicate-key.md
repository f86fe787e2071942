# K11: an offline read shows a duplicate key

Status: open

## Found by
A model tester of the known issues.

## Symptom
An offline read shows a duplicate unique key or an orphan row.

## Cause
A UNIQUE check that needs a missing page is assumed to hold.

## Fix
Not attempted. Failing the read would make offline inserts into any table with a non-resident unique index invisible.

## Tests
In `testing/cases/`: `known/k11_offline_read_violates_constraints`.
