# K529: after a REPLACE or restore, `theirs` for a status discards an unlisted note

Status: fixed

## Found by
An independent test of the outbox, with generated programs.

## Symptom
The tablet queued a note, and then the job's status. After either choice for the status, the same value was listed again as `read`. The second `theirs` discarded the note.

## Cause
The listing folded the parent's `Read` row into its `Assigned` row. `accepts_parent` accepted only a `Read` row, so the note kept its old expectation of the parent.

## Fix
Any choice accepts a parent that was not replaced, if all its differences are listed as written values.

## Rejected
Accepting every listed parent: `theirs` for a row that may be another one must not attach the child to it.

## Cost
None.

## Tests
`conflicts/resolved_parent_is_listed_again_and_child_is_discarded`.
