# K1011: one damaged file under `states/` blocks every restore

Status: fixed

**Found by** an independent test of the backup.

**How it showed.** One bit flipped in the list of revocations, or in the state of an idle shard. No point could be restored, also with `--allow-damaged`, although the other shards were intact.

**Cause.** All points shared an unchanged list or state, and a running backup never read it again. The restore needed the list and the state of every shard.

**Fix.**
- Each point has its own list. If none is intact, the operator states the revocations, as in a rebuild of release 0.1.0.
- `--allow-damaged` replaces a damaged state in the cluster's hold with the newest intact earlier one, or else with an empty one (`damaged_states.rs`). The nodes and the expiry read only the hold,
  so they follow. A shard without a state makes the command exit with code 1.
- A continuous backup reads its current states every 180 rounds, and stores whole ones if one is damaged.
- The searches for an intact list or a later state skip the points that share a damaged file. They had read all newer records again for each point.

**Rejected.** A whole state in every point, which multiplies the uploads of idle shards.

**Cost.** One small put in each round, and one download of the current states in 180 rounds.

**Limit.** The names of a lost shard's volumes are unknown, so their tokens open new volumes with those names.

**Tests.** `recovery/one_damaged_blob_blocks_every_restore`, `restore_uses_the_newest_intact_states_up_to_its_point_and_after_it`.
