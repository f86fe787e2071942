# K303: raised retention applies write twice

Status: open

Found by a model tester of the core. After an outcome retention below 7 days is raised, a write from before a first sync can be applied twice.

- Promise: B2, P2.4, P7.5. Found by tester core on 110fda1a; 2 of 2 runs, control passes.
- Trigger: a `script` write is queued before its replica's first sync, and commits. Its outcome record expires under a retention
  below 7 days. The operator raises `outcome_retention` or `lease`. A backup of the replica then syncs, and the write commits again.
  By reading, a lost reply, or one leader with a longer setting than the others, does the same.
- Cause: `run_exchange` (crates/node/src/operations/exchange.rs) passes the leader's current setting, `shard.get_outcome_retention()`,
  to `bound_creation` (crates/sequencer/src/rules.rs). The records were dropped under the setting of their commits. This is a gap in the fix of K86.
- Suggested fix: keep in the volume's replicated state the shortest `RetentionPeriods::record_ms` of its commits (at least those of the
  last 7 days plus that period), and pass the minimum of that and the setting.

Its test, and any candidate fix, are in the patches of `unmerged/`.
