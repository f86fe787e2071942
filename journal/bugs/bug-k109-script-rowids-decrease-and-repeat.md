# K109: script rowids decrease and repeat

Status: fixed

## Found by
A model tester of `checked` and `script` writes.

## Symptom
The rowids of `script` writes decrease and repeat.

## Cause
The allocator advanced only past `last_insert_rowid`.

## Fix
The outcome has the highest rowid of the surplus lane.

## Cost
None. A write that was queued before that outcome keeps its reservation.

## Tests
In `testing/cases/`: `rowids/script_rowids_decrease_and_repeat`.
