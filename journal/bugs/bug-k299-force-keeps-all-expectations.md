# K299: the force of a `strict` write that names its own rowid keeps all expectations

Status: fixed

## Found by
A model developer, from a lead about forced writes.

## Symptom
A queued `strict` write updated a row, inserted a job, and stored that job's rowid in a note. After another device had changed
the first row, each force was refused with `Conflict`.

## Cause
The expectation of the insert ensures that it gets the rowid that the note names. The force kept those of all statements for that.

## Fix
Only the statements that may insert a row with a rowid of SQLite's own rule keep their expectations.

## Cost
None. The force is still refused if that rowid is taken, or if such a statement would now make other changes.

## Tests
`forced_strict_insert_that_names_its_rowid_overwrites_other_rows_and_keeps_that_rowid`.
