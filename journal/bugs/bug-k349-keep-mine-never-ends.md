# K349: `KeepMine` never ends after an ignored insert

Status: fixed

## Found by
A model tester of the fix of K310. No release had this regression.

## Symptom
A `strict` write had an ignored insert, and then an insert whose rowid was used later. Each `KeepMine` was refused again (W20).

## Cause
The first fix of K310 let the ignored insert run, and it took the rowid that the next one had to keep.

## Fix
That part is undone: the row is listed, and the insert stays ignored. A resolution cannot see all later writes of the device.

## Cost
The application forces the write to get the row.

## Tests
`conflicts/keep_mine_after_ignored_insert`.
