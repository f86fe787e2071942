# K149: a statement without a row prevents a force

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
A write with a statement that matched no row can never be forced.

## Cause
A force applied the row guard of `script` mode to every statement.

## Fix
A statement that is not known to have matched a row becomes optional.

## Cost
None.

## Tests
In `testing/cases/`: `conflicts/force_fails_for_statement_without_row`.
