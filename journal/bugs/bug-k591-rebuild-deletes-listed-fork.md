# K591: a rebuild lists a fork as recovered, and the servers then delete it

Status: fixed

**Found by** an independent test of earlier leads. A fork had taken a deleted name, and only its shard had stored a checkpoint since. The name then served the
volume that the operator had deleted, and the fork was purged after 7 days.

**Cause.** When a recovery gave one name to two volumes, `reclaim_name` always deleted the fork.

**Fix.** The later holder keeps the name. A volume that takes a used name records that time in its lineage, so the first holder loses whatever the clocks say.
Volumes from before cluster version 5 are ordered by the times of the checkpoints that they were adopted from. The fork's shard reads the other holder, confirms that the
fork is still named, and then has the earlier one deleted. A rebuild and a restore list that one among the deleted volumes.

**Rejected.** Keeping the earlier holder for ever, as a failure of the rebuild. An operator had deleted it, and it can be undeleted for the usual time.

**Limit.** Two later holders are ordered by the clocks of two leaders. A dry run still lists both.

**Tests.** `recovery/rebuild_deletes_listed_fork`. `a_rebuild_to_two_instants_leaves_one_volume_with_the_name_and_loses_neither` had asserted that the purged volume wins.
