# K384: a `strict` insert with an explicit integer key is not listed as assigned

Status: fixed

## Found by
Model testers of the fixes of K305 and K344, as leads. A model developer reproduced them.

## Symptom
After UPDATE, REPLACE and UPDATE of a row that another device had deleted, `theirs` committed the REPLACE. If that device had edited one
column, `theirs` discarded the whole write. If it had inserted the same key, `mine` repeated without end (W20).

## Cause
The listing left out all changes of a key that SQLite's own rule may have chosen, and counted every integer key of a `strict` insert as such.

## Fix
It leaves out only the keys that the recording marks as assigned, and those without a reliable mark: of release 0.2.0, of an extension's
COMMIT, and of `INSERT OR ABORT`, by which a resolution keeps a rowid.

## Cost
As in `checked` mode, `mine` overwrites the listed row of another device that has computed the same key.

## Tests
`conflicts/resolution_follows_row_identity`.
