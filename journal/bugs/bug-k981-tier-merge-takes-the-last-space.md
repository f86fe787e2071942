# K981: a tier merge takes the space that a purge needs

Status: fixed. It was a remainder of [K721](bug-k721-full-disk-keeps-log-after-purge.md).

**Found by** repeating that bug's case under CPU contention ([K980](bug-k980-checkpoint-hides-unflushed-bytes.md)).

**How it showed.** The stores held 187 MiB for 131 MB of volumes after a purge, with 9 MiB free and an empty log. Writes stayed refused.

**Cause.** A merge of one volume, 24.7 MB, was admitted below `Low`, since the tails had been flushed. It freed nothing, since other volumes shared its input objects.
The relocations that would free those did not fit into the 2.5 MiB above the store's reserve.

**Fix.** On nearly full disks no tier merge is planned. If the disks are nearly full after one has stored 1 MiB or more, its output is deleted, and none is planned for a minute.

**Rejected.** The same for merges that drop garbage: they may be the only way to free space.

**Cost.** One small log entry for each tier merge of 1 MiB or more. On disks that are within one merge of the limit, that merge is repeated once a minute, and the volume keeps more layers.

**Test.** `a_tier_merge_that_leaves_the_disks_nearly_full_is_discarded_and_runs_later`.
