# K225: a recovered COMMIT compares its key with the wrong collation

Status: fixed

## Found by
A model tester of the clients.

## Symptom
With a NOCASE column and a BINARY primary key, one UPDATE overwrote two rows.

## Cause
The derived condition used the column's collation.

## Fix
It names the collation of the key's index.

## Cost
None.

## Tests
`extension/extension_recovery_ignores_key_collation`.
