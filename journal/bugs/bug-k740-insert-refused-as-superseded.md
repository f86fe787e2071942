# K740: the retry of a script that only inserts is refused as superseded

Status: fixed

## Found by
A review of the checkers, in one run of the promise check. It has no case yet.

## Symptom
A `script` write inserted one child row, whose parent was never inserted. `retry_write` failed with "can overwrite a value that a later write
of this device has assigned". The write assigns no existing cell. Nothing was lost, and the retry could not have committed, but the message names a wrong cause.

## Cause
This is inferred from the code, and was not traced. `may_be_replaced_by` in `replica/src/assignments.rs` is true for every `script` write once a newer write has
unknown accesses. The run on the device that would clear the write fails, here for the missing parent.

## Fix
The comparison with unlisted changes now leaves out the tables to which a write only adds rows. A run on the device never refused an insert for those either.

The promise check still accepts the refusal of a `script` write that can change existing rows after any later write, since the history does not show which writes had
unknown accesses.

## Test
`outbox/k740_insert_is_refused_as_superseded`.
