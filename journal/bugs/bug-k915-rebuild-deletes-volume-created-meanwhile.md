# K915: a volume that takes the name of a lost fork during a rebuild is deleted silently

Status: fixed

**Found by** an independent test of the fixes of K591 and K876.

**How it showed.** While `cluster rebuild` verified objects, a backend created a missing volume under a fork's name, and committed. The fork's tokens opened it. The rebuild
exited with 0, and the servers deleted the new volume with its acknowledged commits.

**Cause.** A rebuild starts without delegations, and `adopt_lost_name` ignored those of the lost checkpoint. The new volume counted as the first holder, so it lost the name to the fork.

**Fix.** Before a creation, import, fork or undelete, each shard confirms that it has no fork with that name to adopt, and registers an adopted one (`names/lost_forks.rs`).
Otherwise the request gets `VolumeExists`. A name that the lost home checkpoint delegates also counts as used, so a new volume refuses its tokens.

**Rejected.** Only reading the home checkpoint's delegations. That checkpoint may precede the fork, and the home shard may complete its rebuild before the fork's shard.
Letting the new volume win: the recovered fork would be purged after 7 days, although the rebuild had succeeded.

**Cost.** None in a cluster that was never rebuilt or restored. In the others, a creation needs a leader of every shard until its node has learned that each has registered its
forks, up to 20 s after the node's start if all shards are available. A shard with a fork to adopt reads its checkpoint for each creation. The name of a damaged fork stays reserved until `--allow-damaged`.

**Limit.** A shard that a partial restore has not reached does not know its forks. The name then only counts as used, if the home shard's state delegates it.

**Test.** `recovery/rebuild_deletes_volume_created_meanwhile`.
