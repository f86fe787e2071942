# K336: a recovery copies entries after a gap

Status: fixed

Found by the seeded simulation, in 1 of 8,000 seeds of `pages`; it was not shown on real processes. After a restart of all
nodes, one panicked with "entries are applied in order". That assertion kept it from applying a wrong state.

**Cause.** A recovery keeps each node's first report, and copies the end of the longest log later. If no report had a
snapshot, and the source purged its log in between, its page began after the end of the recovering log. Only the
comparison with a snapshot checked that the entries were adjacent.

**Fix.** Without a snapshot, the copy must follow an entry of the log. Otherwise it is dropped, as with an older snapshot,
and the replica keeps its bound until a leader has sent the snapshot.

**Test.** `entries_after_a_gap_need_a_snapshot`.
