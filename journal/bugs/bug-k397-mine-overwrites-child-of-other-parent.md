# K397: `mine` overwrites the child of another device's parent

Status: fixed

## Found by
A model tester of the fix of K384. No release had this regression.

## Symptom
Two devices each inserted a parent, and a child whose integer key was that parent's new rowid. For a `strict` write, `mine` moved the
parent, and stored its child over the other device's (W20).

## Cause
The fix of K384 took the copied rowid for a key that the application had chosen, so both children were listed as one row.

## Fix
A key that equals a rowid which SQLite assigned in that write, or in an earlier one of the rebase, counts as assigned.

## Cost
An explicit key that equals such a rowid by chance is listed as before K384.

## Tests
`conflicts/mine_overwrites_child_of_other_parent`.
