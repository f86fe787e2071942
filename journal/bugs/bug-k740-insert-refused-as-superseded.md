# K740: the retry of a script that only inserts is refused as superseded

Status: open

## Found by
A review of the checkers, in one run of the promise check. It has no case yet.

## Symptom
A `script` write inserted one child row, whose parent was never inserted. `retry_write` failed with "can overwrite a value that a later write
of this device has assigned". The write assigns no existing cell. Nothing was lost, and the retry could not have committed, but the message names a wrong cause.

## Cause
This is inferred from the code, and was not traced. `may_be_replaced_by` in `replica/src/assignments.rs` is true for every `script` write once a newer write has
unknown accesses. The run on the device that would clear the write fails, here for the missing parent.

## Fix
Not tried. A write that only adds rows could skip that comparison. The fault checkers could then require a common column for `script` writes.
