# K527: a released `script` write overwrites the device's newer commit

Status: fixed

## Found by
An independent test of the outbox, with generated programs.

## Symptom
A blocked `script` write set a title. The technician set it again, which committed. Either resolution of another row's conflict restored the older title, and nothing listed it.

## Cause
The rebase recorded a blocked `script` write again without any comparison. `retry_write` released it in the same way.

## Fix
The rebase lists and leaves out its superseded assignments, and keeps its increments. A retry does not release it: [superseded-assignments.md](../decisions/superseded-assignments.md).

## Rejected
A fix of the listing alone would have missed `retry_write`.

## Cost
Such a write commits as a `checked` one. `retry_write` fails for it with `InvalidArgument`.

## Tests
`outbox/blocked_script_overwrites_own_later_commit`, and `conflicts::superseded` in the client tests.
