# K65: a read omits an acknowledged write

Status: fixed

## Found by
A model tester of the replica and outbox.

## Symptom
A read omits an acknowledged write, or shows an effect that it did not have.

## Cause
An acknowledged write was replayed on the old snapshot unchecked, and one that changed nothing left the outbox at once.

## Fix
The outcome has a digest of each table's changes. Unless the replay reproduces it, those tables are unreadable until the snapshot
includes the write. A repetition that fails locally syncs before it returns.

## Cost
About 13 bytes per changed table in each outcome. Offline, such tables give `NotResident`, also for pinned queries.

## Attempts that failed
At first, every insert into a sequential table had that cost too, as a model checker found, because its replay had placeholders. The replay
now takes the committed numbers from the outcome.

## Tests
In `testing/cases/`: `reads/read_omits_acknowledged_unchanged_write`,
`reads/read_omits_acknowledged_write_that_changed_nothing`, `reads/read_shows_other_effect_of_acknowledged_script`,
`browser/browser_read_omits_acknowledged_script_write`, `outbox/read_omits_repeated_write_that_failed_locally`,
`rowids/sequential_table_is_unreadable_after_acknowledged_insert`.
