# K50: an outdated write commits after its migration

Status: fixed

Found by a model tester of the node's front end, and a model tester of consensus. A waiting write of version 1 committed
after `require-user-version 2` had returned.

**Cause.** The minimum was checked once, before the write queued.

**Fix.** The log entry carries the write's version, and every replica rejects it below the minimum. The leader checks
again when it proposes, so that only a race with the command itself fails the sequencer. Older entries have no version,
and replay unchecked.

**Cost.** A field in shard command version 3.

**Tests.** `writes/outdated_write_follows_migration`, `outbox/queued_write_passes_minimum_user_version`.
