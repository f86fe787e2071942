# K166: a background upload delays unrelated calls

Status: partly fixed. An interactive `strict` transaction still waits, and so does a `strict` write behind a `strict` background write.

## Found by
A model tester of the replica and outbox.

## Symptom
A background upload delays unrelated reads and writes.

## Cause
They request a sync, which ends only with the upload.

## Fix
A read waits only for the sync that precedes the upload. A `strict` script that commutes with the background scripts is built on
that snapshot without them, and runs again if one of them commits first.

The rest has no fix in `strict` mode. An interactive transaction may read the background write in any later statement (L1), and pages
that include an uncommitted write cannot commit before it. A commit ahead of a `strict` background write would make that one stale (W1).

## Cost
One more round trip for such a write.

## Tests
In `testing/cases/`: `device/background_upload_delays_unrelated_calls`. `known/k166_interactive_write_waits_for_upload` is expected to fail.
