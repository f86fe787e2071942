# K300: a conflict omits the reassigned rowids beyond 256 ranges

Status: fixed

## Found by
A model developer, from a lead about the fix of K13.

## Symptom
After 100 reassignments in each of three tables, an edit was refused, but `KeepMine` applied it to a new, equal row with its rowid.

## Cause
A conflict reported the first 256 ranges of reassigned rowids. A resolution stops the server's check of the reported period, so
nothing checked the others.

## Fix
The report closes the smallest gaps between ranges until 256 remain, so it is a superset.

## Cost
Beyond 256 separate ranges, an existing row in such a gap can be listed as deleted, as in K105.

## Tests
`conflicts/keep_mine_after_many_reassignments`. More than 128 reassignments in one table remain a part of K13:
`rowids/k13_more_reassignments_than_the_history_keeps`.
