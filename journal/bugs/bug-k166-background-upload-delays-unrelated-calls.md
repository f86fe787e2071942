# K166: a background upload delays unrelated calls

Status: partly fixed. An interactive `strict` transaction still waits, after a failed attempt, and so does a `strict` write behind a `strict` background write.

## Found by
A model tester of the replica and outbox.

## Symptom
A background upload delays unrelated reads and writes.

## Cause
They request a sync, which ends only with the upload.

## Fix
A read waits only for the sync that precedes the upload. A `strict` script that commutes with the background scripts is built on
that snapshot without them, and runs again if one of them commits first.

A commit ahead of a `strict` background write would make that one stale (W1), so no fix exists there.

## Failed attempt
In `4e7ec530`, an interactive transaction overtook the upload statement by statement. Before the first statement that did not commute, it waited
and ran its earlier statements again. That refused transactions which had committed before (K408), which is worse than a delay, so it is reverted.

## Cost
One more round trip for such a write.

## Tests
In `testing/cases/`: `outbox/background_upload_delays_unrelated_calls`. `outbox/k166_interactive_write_waits_for_upload` is expected to fail.
