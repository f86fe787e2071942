# K317: a deleted row hides the side effect on the row that reuses its rowid

Status: fixed

## Found by
A model developer, with the simulation's `contention` workload (seed 1100083). It repeated through the Python package on a real cluster.

## Symptom
Offline, a device updated job 1 through a view, and then deleted it. Another device deleted job 1 and inserted a new job 1 with 7 hours.
The conflict listed one row, as deleted by both. "Mine" then set the new job's hours to 10, although 7 was never shown (P8.3).

## Cause
A listing merges the rows of its writes by key, and lists a cell once, for its first cause. The cell of the side effect moved to
the deleted row, which has no values of theirs.

## Fix
A side effect is not merged with an assigned row that the other device has deleted: they are two rows with one key.

## Cost
Such a conflict lists one more row.

## Tests
`deleted_row_hides_no_side_effect_on_the_row_that_reuses_its_rowid`.
