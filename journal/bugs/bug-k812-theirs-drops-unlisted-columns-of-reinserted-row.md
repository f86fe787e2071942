# K812: `theirs` drops the unlisted columns of a row that was deleted and inserted again

Status: fixed

## Found by
Seed 13 of the `resolutions` simulation, on a build with [another schedule](../decisions/syncs-after-writes.md#a-fetch-that-completes-the-view).
One write deleted a row, and the next inserted its key again. Another device had assigned one column, which the conflict listed.
After `theirs`, the other column had its old value, and not the inserted one. A direct test showed the same without that change.

## Cause
The listing keeps mine, so it runs the DELETE, and the insert has no conflict. `theirs` leaves out the DELETE. The insert then found a row,
and was treated as a collision of two devices' inserts, in which every differing column conflicts. So all were left out, and so were the later edits of that row.
A REPLACE, or both statements in one write, had the right result.

## Fix
The rebase records the rows whose DELETE it has left out. An insert of such a key updates the row, and only the listed columns keep theirs.
If the device's last edit of the row is a DELETE, the insert is still left out.
In a table with a hidden rowid, a later UPDATE of that row gets a conflict of its own, as it does after a REPLACE.

## Tests
`row_that_is_deleted_and_inserted_again_keeps_its_unlisted_columns`.
