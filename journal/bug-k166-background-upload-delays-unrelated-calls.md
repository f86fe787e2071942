# K166: a background upload delays unrelated calls

Status: partly fixed. A `strict` write behind a `strict` background write must wait, by the proof below. No attempt was made at the other limits.

## Found by
A model tester of the replica and outbox.

## Symptom
A background upload delays unrelated reads and writes.

## Cause
They request a sync, which ends only with the upload.

## Fix
A read waits only for the sync that precedes the upload. A `strict` script that commutes with the background scripts is built on
that snapshot without them, and runs again if one of them commits first.

So is an interactive `strict` transaction, statement by statement (`client/src/sql/transaction/overtaking.rs`). Before the first statement that
does not commute, it waits for the upload and runs its earlier statements again. It is stale if another device has committed since.

The first version failed seed 22 of `shared-tokens`: the pages stayed queued after a timeout, and the background write made them stale. An unsent
background write now waits for the outcome of such pages, and the transaction's commit waits for one that has been sent.

## Limits
A commit ahead of a `strict` background write would make that one stale (W1), so no fix exists there.

A transaction also waits at `submit`, where no caller could run it again; if its handle has functions of the application, which would be called
twice; above 1 MiB of SQL and results; and if its connection syncs before each transaction.

## Cost
One more round trip for such a write, and one more compilation of each statement.

## Tests
In `testing/cases/device/`: `background_upload_delays_unrelated_calls`, `interactive_write_overtakes_upload`.
`known/k166_interactive_write_waits_for_upload` is expected to fail.
