# K103: execute reports a refusal of a write that commits

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
`execute` reports a refusal of a write that another thread's retry commits.

## Cause
Another thread could list and retry the entry before its own call had returned.

## Fix
The waiting call claims the write, which hides its refusal from listings and retries.

## Cost
None.

## Tests
In `testing/cases/`: `outbox/execute_reports_refusal_of_write_that_commits`.
