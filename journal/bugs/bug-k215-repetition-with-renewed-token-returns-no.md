# K215: a repetition with a renewed token returns no rows

Status: fixed

## Found by
A model tester of the operator's tools.

## Symptom
After a token renewal with another device name, a repeated `UPDATE ... RETURNING` gave no rows, without `is_truncated`.

## Cause
Rows that are withheld from another device were not marked.

## Fix
They are `is_truncated`.

## Cost
None.

## Tests
In `testing/cases/`: `security/retry_with_renewed_token_returns_no_rows`.
