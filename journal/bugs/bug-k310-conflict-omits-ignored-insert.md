# K310: a conflict omits the row of an ignored insert

Status: fixed. `KeepMine` now restores the row where no later write can miss it ([row-identity.md](../decisions/row-identity.md))

## Found by
A model tester of the clients.

## Symptom
A queued write had `INSERT OR IGNORE` or `DO NOTHING` for a row that existed, and another device deleted that row. The conflict had no
rows, and `KeepMine` committed without the row (W19, W20). An `INSERT ... SELECT` that matched a further row, and a caught failure that
no longer occurred, had no rows either.

## Cause
The rebase limits a statement to the changes that it made on the device. It described the updates and deletes that this left out, but
not the inserts.

## Fix
The row of an `INSERT ... VALUES` is listed as `Read` and deleted by them. The other two cases list a `Read` row without a key.
`KeepMine` accepts that, and keeps the device's changes. A first version also inserted the row, which caused K348 and K349.

## Cost
The application forces the write to get the row. In a `strict` write, an ignored row that precedes an inserted one of the same statement
takes that rowid, and the conflict lists the latter row.

## Tests
`conflicts/conflict_omits_ignored_insert`, `ignored_insert_of_a_deleted_row_is_listed`,
`insert_whose_query_matches_another_row_is_listed` and `caught_failure_that_no_longer_occurs_is_listed`.
