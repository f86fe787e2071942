# K146: a refused token refuses queued writes

Status: fixed

## Found by
A model tester of histories under load and faults.

## Symptom
One sync with a refused token finally refuses valid queued writes.

## Cause
`PermissionDenied` of a page fetch was taken for the script's own error.

## Fix
`Error::is_from_page_source` makes such an error not terminal.

## Cost
None.

## Tests
In `testing/cases/`: `security/refused_token_makes_queued_writes_finally_refused`.
