# K115: a `checked` write ignores an overridden built-in function or collation

Status: fixed

## Found by
A model tester of the connectors.

## Symptom
An application replaced `lower` and NOCASE, which only its schema named. A `checked` INSERT was missing from its index,
and a stale read passed.

## Cause
Only the statement's text was searched for the application's names.

## Fix
Each statement and each query of the read token is compiled, and the functions and collations of its plan are searched
too. Stubs that fail when called would miss a query of an empty table.

## Cost
A connection with definitions compiles each such statement once more. A write that is queued while the schema is not
resident is not examined.

## Tests
`writes/checked_write_ignores_overridden_builtin`, `writes/read_check_ignores_overridden_builtin`.
