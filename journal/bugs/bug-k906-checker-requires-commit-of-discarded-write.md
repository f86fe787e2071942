# K906: the SQL checker requires that a superseding write commits, although the application has discarded it

Status: fixed, in the checker

## Found by
`contention` seed 3001132 of the seeded simulation, at `4a09616f`.

## Symptom
"P7: dropped" for `UPDATE job SET hours = 12 WHERE id = 1`.

## Cause
That write was refused and retried, which put it behind a newer write that deleted job 1 and inserted it with 1 hour. Both formed one conflict,
which listed `hours` with `mine` = 1. Keeping mine left out the older write, since only a force lets it replace the newer value.
The newer write was refused again for its read token, and the application discarded it. The checker accepted only a newer write that had succeeded.

On the real programs, two assignments of one column also give one queued write after a retry of the older one and a resolution, and two without the retry.
So after a retry, a discard of the newer write leaves the other device's value, and not the older assignment.

## Fix
`is_superseded_cell` also accepts a newer write that the same resolution has kept, and that the application has then discarded.

## Test
`discarded_newer_write_must_be_of_the_same_resolution` has five near misses, such as a newer write that vanished without a discard.
