# K303: a write is applied twice after the outcome retention is raised

Status: fixed

**Found by** a model tester of the core.

**How it showed.** A `script` write from before a replica's first sync committed, and its record expired under a retention of 2 s.
The operator restored the default. A backup of the replica then committed the write again.

**Cause.** Such a write counts as new up to half of the retention (K86). That was the leader's current setting, not the one under
which the record was dropped.

**Fix.** A volume's state has the shortest retention of its commits, until the current one has passed since the last of them. The
shorter of the two applies. This adds a field to the checkpoint. Records that an earlier release dropped left no such trace.

**Cost.** For that time after a raise, such writes still become `unknown` as early as they did before it.

**Test.** `outbox/k303_raised_retention_applies_write_twice`.
