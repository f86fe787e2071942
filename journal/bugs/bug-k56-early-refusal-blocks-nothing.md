# K56: an early refusal blocks nothing

Status: fixed

## Found by
A model tester of system assumptions and the Rust API.

## Symptom
A refusal that arrives during an open transaction, or before a write with `requires_earlier_writes`, blocks nothing.

## Cause
Requirements were derived at the commit, from the entries that were still queued.

## Fix
The outbox collects the writes that fail while a transaction is open, and the new entry is checked against them.
`requires_earlier_writes` includes unreported failures.

## Cost
None.

## Tests
In `testing/cases/`: `outbox/open_transaction_commits_on_refused_insert`, `outbox/requires_earlier_writes_ignores_refused_write`.

**Changed test.** The load tool expected `Blocked` only as an outcome, and failed 3 of 12 runs of one test when the submission
itself returned it. It now runs such a transaction again, as it does any blocked one.
After a restore, its outbox could also have a refused write of no operation. That blocked each later write for ever, in 2 of 24 runs with
frequent device faults. The tool now syncs, which reports the refusal, if its first write is blocked.
