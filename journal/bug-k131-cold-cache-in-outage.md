# K131: commits and syncs fail in a storage outage with a cold cache

Status: partly fixed: a leader that is elected during the outage has no pins, and metadata above the limits is not pinned

Found by a model tester of the storage layer. After an eviction or a change of leader, a commit and a sync that needed no
page failed while S3 was down.

**Cause.** An outcome lookup reads the roots and filters of a volume's layers, and a sync its roots, records and indexes.
Nothing loaded or kept them.

**Fix.** A leader pins each volume's roots, and its newest 128 KiB of other metadata, within a second of each change.

**Cost.** A quarter of the decoded cache, which is 4.7% of `memory_cache_bytes`. A new leader reads that metadata, one blob
at a time.

**Tests.** `storage/commit_and_sync_fail_in_storage_outage_with_cold_cache`.
