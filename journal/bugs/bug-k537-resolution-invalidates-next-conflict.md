# K537: the guide's resolution loop raises `ConflictError`

Status: fixed

## Found by
An independent test of a field-service company's week.

## Symptom
A part changed a job's total through a trigger, and the next edit had a read token with that total. Two conflicts were listed, and resolving the first changed the rows of the second.

## Cause
The listing joined a read only with the rows that an earlier write assigns itself.

## Fix
It also joins a read with the changes of triggers, and two writes that assign the same cell. The loops of the guide and the tutorial handle the error, which another commit can still cause.

## Rejected
Only handling the error: the second conflict showed the absence of the device's own part as `theirs`.

## Cost
None.

## Tests
`conflicts/resolution_invalidates_next_listed_conflict`.
