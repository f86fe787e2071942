# K818: a remote write is applied again if another volume has had the name in between

Status: fixed

**Found by** an independent test of the fix of K585, in every run.

**How it showed.** A remote increment with a supplied id commits, and its volume is exported and deleted. An empty volume is created and deleted under that name, or a wrong
file is imported and purged. After the import of the export, a repetition commits again, although the first volume is on the same shard and is not purged.

On a cluster with several shards, an import under a staging name and a fork to the original name also applied the write twice, in 4 of 4 runs. That is the limit of K585.

**Promise.** P2: a retry returns the first outcome.

**Cause.** The search follows `Lineage.replaced_id`. A creation does not set it, and a purge interrupts the chain.

**Fix.** The shard indexes its deleted volumes by name, and the search of K817 takes all of them. The chain and its limit of 16 are deleted.

**Test.** `remote/k818_intermediate_volume_hides_outcome`.

An independent test of the operator's tools found the same fault after a restore or a force, which gives deleted volumes new ids: `recovery/recovery_hides_replaced_volume_from_repeated_write`.
