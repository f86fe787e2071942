# K530: if both devices add the same tag, no resolution commits the writes that use it

Status: fixed

## Found by
An independent test of the outbox, with generated programs.

## Symptom
The next write got "names a row that was never inserted", although the row existed. `mine` repeated without end, and `theirs` discarded it.

## Cause
A write with nothing left counted as discarded, which voids every key that it wrote.

## Fix
The replacement lists the keys and equal values of the rows that exist. Those are not voided. `mine` for a write that is void fails with `InvalidArgument`.

## Rejected
Keeping the keys of a discarded write too, if some row has them: nobody has seen that row, and it can be unrelated.

## Cost
None.

## Tests
`conflicts/equal_insert_makes_dependents_unresolvable`.
