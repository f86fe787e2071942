# K257: renumbering drops the comparison of a whole row

Status: fixed

## Found by
A model tester of applications.

## Symptom
A renumbered UPDATE changed the other device's new row with a reused rowid. A DELETE removed a value in an added column.
Neither was listed.

## Cause
The statement was recorded again after a comparison of only its assigned columns.

## Fix
The other columns are compared with the recorded image. If one differs, the refused write gets a query that expects the old
values, so the conflict is listed again with them.

## Cost
An edit of another column of such a row needs a second `mine`.

## Tests
`renumbering_drops_row_checks`.
