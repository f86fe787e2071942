# K348: `KeepMine` restores a row that both devices deleted

Status: fixed

## Found by
A model tester of the fix of K310. No release had this regression.

## Symptom
A device queued an ignored insert and then a DELETE of that row, and another device deleted it too. After `KeepMine` the row existed (W20).

## Cause
The first fix of K310 let the insert run, with a new rowid. The DELETE stayed limited to the recorded rowid.

## Fix
That part is undone: the row is listed, and the insert stays ignored. A resolution cannot see all later writes of the device.

## Cost
The application forces the write to get the row.

## Tests
`conflicts/keep_mine_restores_deleted_row`.
