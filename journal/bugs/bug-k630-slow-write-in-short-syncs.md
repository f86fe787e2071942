# K630 and K845: a slow write, or a batch with a long recording, never commits in short syncs

Status: fixed

**Found by** independent tests of the outbox (K630) and of the servers (K845). Release 0.4.0 has both.

**Effect.** A write of 0.6 s of CPU time never committed in syncs of 0.2 s. Of 70 `checked` writes of 8 MB, none committed in three
syncs with a timeout of 10 s. The outbox was blocked in both cases.

**Cause.** A cancellation ended the request and killed its worker. A recording precedes the first outcome of its exchange, and
nothing extended the device's timeout during it.

**Fix.** An exchange that has begun a slow step decides its writes after its cancellation, and keeps the recordings of its refusals.
A long recording reports each finished script. After a transient failure, the writes that are already recorded are decided.
See [the options](../decisions/attempt-progress.md).

**Cost.** A cancelled slow write uses its worker and its request memory until it is decided.

**Tests.** `outbox/slow_write_never_commits_in_short_syncs`, `outbox/long_recording_exceeds_timeout`, and those in `crates/node/src/detachment.rs`.
