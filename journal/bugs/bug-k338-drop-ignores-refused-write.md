# K338: a queued DROP commits although an earlier write of its table is refused

Status: fixed

## Found by
A model developer, with the simulation's `contention` workload: about 3 of 100 seeds.

## Symptom
A device queued an insert, and then a `script` write that dropped and created that table. The insert was refused, and the DROP committed.
The resolved insert then stored its row in the new table (P7.4, W14).

## Cause
A DROP reports no row changes, so it used no key that the earlier write had written.

## Fix
A DROP of a table or column uses the key that every change of that table writes.

## Cost
A refused write also blocks a later DROP COLUMN of its table, whichever columns it has assigned.

## Tests
`write_depends_only_on_the_cells_rows_and_definitions_that_it_uses`, and `contended_rows_and_reservations_show_no_violation`.
