# K533: `mine` for a child of a deleted row succeeds, and the conflict returns without end

Status: fixed

## Found by
An independent test of a field-service company's week.

## Symptom
The office deleted a job. `mine` for its queued note returned success, and each sync refused the note again. So it did after `SchemaOutdated`, a UNIQUE failure and a failed guard.

## Cause
A write that failed in the rebase was queued again as it was.

## Fix
A resolution that keeps the first write fails with `InvalidArgument` if that write fails on the listed snapshot, names a discarded row, or has `SchemaOutdated`. For a limit or a permission, which the device cannot check, it fails after one repetition. The loops of the guide and the tutorial handle the error.

## Rejected
Listing the missing parent: that would cover only foreign keys.

Failing for every choice: `theirs` for a deleted job would then fail too, if the same write adds a note to it. So a choice other than `mine` for an
assigned row still succeeds, and the rest of the write gets a conflict of its own.

## Cost
`resolve_conflict` now fails where it used to succeed without effect.

## Tests
`conflicts/keep_mine_of_orphan_repeats_forever`, and `conflicts::discards` in the client tests.
