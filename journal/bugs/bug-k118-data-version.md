# K118: `PRAGMA data_version` misses commits

Status: fixed

## Found by
A model tester that tried other systems' bug reports.

## Symptom
The value stayed 1 while rows changed, and a `checked` write after it conflicted with no other writer.

## Cause
The value was that of whichever pooled connection ran the pragma, and was part of the read set.

## Fix
`Connection` answers from the replica's data version. Any other way to read it is an error.

## Cost
It also changes with the connection's own commits.

## Tests
`python/data_version_misses_commits`, and `test_data_version.py`.
