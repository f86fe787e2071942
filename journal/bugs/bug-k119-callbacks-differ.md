# K119: aggregates, adapters and nondeterministic functions differ from `sqlite3`

Status: fixed

## Found by
A model tester of the connectors.

## Symptom
An aggregate of no row called `finalize`. An adapter for `float` was ignored. A write after a read with a
nondeterministic function conflicted with no other writer.

## Cause
The instance was created in advance, built-in types skipped the registry, and every write repeated its reads.

## Fix
The first row creates the instance. Every parameter is looked up. A `strict` write does not repeat reads if the
replica's data version is the same as before them.

## Cost
One dictionary lookup per parameter. After a sync that brought a commit, such a read still conflicts.

## Tests
`python/dbapi_callbacks_differ_from_sqlite3`.
