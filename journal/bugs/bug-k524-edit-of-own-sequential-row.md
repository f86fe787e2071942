# K524: an edit of a deleted ticket commits on the device's own new ticket

Status: fixed

## Found by
An independent test of the device, with generated histories.

## Symptom
A queued insert into a sequential table received the number of a row that another device had deleted. A later update or child of the deleted row committed on the new one, even with a read token.

## Cause
The device named its insert as the origin of all its rows. The exception for placeholders needed both writes to be recorded, and tokens lacked it.

## Fix
The server no longer counts a number that a commit assigned among the rows of that origin. A device whose view has the outcome states those numbers in `RowOrigin::rowids`, which release 0.4.0 already reads.

## Rejected
A new field that marks an undecided origin: it would not protect the devices of release 0.4.0, and would be set in most writes.

## Cost
A device of release 0.4.0 gets a conflict if it edits its own new row before its next sync, and that row has reused a number. `mine` commits the edit. So does any device for a row of another table that has the same number as its key, and that the same write has stored over a deleted one.

## Tests
`rowids/unrecorded_write_edits_own_sequential_row`.
