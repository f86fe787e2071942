# K385: `mine` is refused after two devices replace one rowid

Status: fixed

## Found by
A model developer, who compared the fix of K384 with the previous build.

## Symptom
Two devices ran REPLACE with the same INTEGER PRIMARY KEY. The conflict listed the row as deleted, and `mine` failed with
`InvalidArgument`, although the write inserts that row itself (W20).

## Cause
A row whose rowid was reused always counted as deleted, and a taken key as impossible to restore.

## Fix
If the write that deletes the row also inserts its key, the row is listed as inserted by both devices, with each differing column.

## Cost
None known. `mine` is still refused if an earlier write of the conflict changes the old row, which is then listed as deleted (W21).

## Tests
`conflicts/resolution_follows_row_identity`.
