# K229: a recovered COMMIT computes a generated column with the built-in function

Status: fixed

## Found by
A model tester of the clients.

## Symptom
With the application's own `upper`, the recovery stored another value than the COMMIT had.

## Cause
The derived script runs without the application's functions, and only an unknown name failed.

## Fix
If a changed table has a generated column, or an expression or partial index, its functions are looked up in the host's
`function_list`. A replaced built-in fails an offline COMMIT. Comparing records would have missed indexes.

## Cost
One query per changed table. SQLite does not tell whether a built-in collation was replaced.

## Tests
`extension/extension_recovery_ignores_overridden_builtin`.

## Follow-up
`PRAGMA case_sensitive_like` also overrides a built-in function.

After it, the first fix failed an offline COMMIT on a table whose partial index uses LIKE. The script now runs with that setting.
The case is `extension/k229_case_sensitive_like_fails_offline_commit`.
