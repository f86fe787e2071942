# K337: `KeepMine` drops an update of a deleted row

Status: fixed

## Found by
A model developer, with seed 2252 of the simulation's `sql` workload at 8b8fcdc2 ("P7: dropped").

## Symptom
A conflict listed a row as deleted by them, with 18 as mine. `KeepMine` succeeded, but the write of that value vanished (P7).

## Cause
`KeepMine` accepts a deleted row if the writes insert it themselves, and leaves out the updates that find no row. Any insert of that key
counted, also one in an earlier write or in a write that could not run.

## Fix
Only an insert in the same write counts, or one in a later write that has run. Otherwise `KeepMine` is refused, as for any deleted row.

The SQL checker also reported a correct result with this message: both devices delete a row, and a later write of the conflict inserts it
again, so nothing remains of the DELETE. That matches one failure of `seen_writes`, which did not repeat. The checker now accepts a
vanished write if a later write of its conflict supersedes each of its recorded changes. Unknown local changes excuse nothing (T3).

## Cost
None known.

## Tests
`update_of_a_deleted_row_is_left_out_only_for_a_later_insert_that_runs`.
