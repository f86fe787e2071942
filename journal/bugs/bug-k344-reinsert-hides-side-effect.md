# K344: a reinserted key hides the side effect on the row that reuses its rowid

Status: fixed

## Found by
A model tester of the fix of K317.

## Symptom
Offline, a trigger updated job 1, and the device deleted that job and inserted it again. Another device replaced job 1 by a new one with
7 hours. The conflict listed only a deleted row, and `KeepTheirs` stored 10 hours in the new job (P8.3).

## Cause
The row of the insert took the cell from the side effect. It was then merged into the deleted row, which has no values of theirs.

## Fix
A row that is merged into a deleted one counts as deleted, so the side effect keeps its cell.

## Cost
Such a conflict lists one more row.

## Tests
`conflicts/reinsert_hides_side_effect`.
