# K342: a conflict misses the edits of a row after its key has changed

Status: fixed

## Found by
A model developer, with seeds 1100052 and 1100062 of the simulation's `resolutions` workload.

## Symptom
Three queued writes set a value, changed the row's primary key, and set the value again. The conflict listed the first value as mine,
although `KeepMine` stored the last. `KeepTheirs` and `Values` did not cover the last write, and dropped an edit of a new row that had the old key.

## Cause
A listing and a choice identified a row by its key in each write.

## Fix
`rebase/listed_keys.rs` follows a listed row through the changes of its key.

## Cost
None known.

## Tests
`choice_covers_the_edits_after_a_change_of_the_key`.
