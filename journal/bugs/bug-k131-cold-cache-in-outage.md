# K131: commits and syncs fail in a storage outage with a cold cache

Status: partly fixed, with a proof that the rest has no fix: metadata that exceeds the cache

Found by a model tester of the storage layer. After an eviction or a change of leader, a commit and a sync that needed no
page failed while S3 was down.

**Cause.** An outcome lookup reads the roots and filters of a volume's layers, and a sync its roots, records and indexes.
Nothing loaded or kept them.

**Fix.** Each replica pins each volume's roots, and its newest 128 KiB of other metadata, within a second of each change.
At first only leaders did, so one that was elected during the outage had nothing. Followers leave half of the space to leaders.

**Why the rest has no fix.** A commit with a supplied id must not apply if that id has an outcome (B2). Outcomes of 45 days
have no bound, and a node's memory has one. Two histories whose memory is equal therefore differ in some id, and without
object storage the only right answer for that id is `Unavailable`. The same holds for a sync, whose summary may span any
history. This shows that some limit must exist. It does not show that 128 KiB for each volume is the best one.

**Cost.** Half of the decoded cache, which is 9.4% of `memory_cache_bytes`. Every replica reads each new layer's metadata.

**Tests.** `storage/commit_and_sync_fail_in_storage_outage_with_cold_cache`,
`storage/leader_elected_in_storage_outage_cannot_commit`. `storage/k131_metadata_above_pin_limit` is expected to fail.

**Release 0.4.0.** A lookup reads one path of an [outcome index](../decisions/outcome-index.md) instead of all filters, and the limit for each volume is 192 KiB.
The [disk cache](../decisions/persistent-cache.md) also serves metadata in an outage. The argument above still holds for a history that exceeds both caches.
