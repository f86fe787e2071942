# K534: get-or-create on two devices lists no row, and `mine` repeats without end

Status: fixed

## Found by
An independent test of the outbox, with generated programs.

## Symptom
A transaction found no asset with a serial, and inserted it. The office inserted that serial. The conflict had no rows.

## Cause
The failed run dropped its `Read` rows. The fallback listed only the changes of the refused statement, which was the SELECT.

## Fix
If the refused statement changed nothing, the fallback lists the changes of the whole write. `mine` fails, as for K533.

## Rejected
Keeping the `Read` rows of a failed run: they would hide that only the error explains the failure.

## Cost
None.

## Tests
`conflicts/get_or_create_lists_no_row_and_mine_repeats`.
