# K106: further triggers of the overtaking and rowid bugs

Status: fixed

## Found by
A model tester of other reports' leads.

## Symptom
Seven further triggers of the overtaking, rowid and resolution bugs of rank 1.

## Cause
Those of K53, K59 and K63. The rowids of a trigger's `strict` inserts were also not collected.

## Fix
See those bugs. Void rowids include indirect changes.

## Cost
See those bugs.

## Tests
In `testing/cases/`: `writes/related_inputs_of_fixed_bugs`.
