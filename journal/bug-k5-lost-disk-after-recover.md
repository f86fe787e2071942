# K5: one lost disk after `cluster recover`, or an older and an empty disk, loses a commit

Status: partly fixed. (a) has no fix, nor has (b) if the stores share the machines and the third stays down for `dead_timeout`

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. (b) After a demoted
replica had replaced a lost voter, that voter and an empty disk recovered from each other. (a) An older and an empty
disk served without a commit that only they had held.

**Cause.** (b) The replaced voter never learns of the change, so only one of the two old voters has it. (a) No disk has
a trace of the commit.

**Fix.** (b) `cluster recover` stores a marker for the old membership before the election (`markers.rs`). One of two
voters whose learner does not answer looks for it. With an empty disk it waits for the answer, and with an intact one
for 0.5 s.

**Why (a) has no fix.** Let A be empty, B rolled back and C behind. The three disks, and object storage, equal those of
a history in which B is intact and only A had an unacknowledged entry. There P1.3 and O4 require the shard to serve.
Only a third copy on the commit path could tell them apart, and P5.2 or S1 would then fail. The window ends with the
next sweep, which deletes the older checkpoint.

**Why (b) remains on three colocated stores.** The marker is on the lost disk and on the absent machine. What is left
equals "node 3 is demoted and dead, and machine 1 is wiped", which P1.3 promises to survive. The case passes there
because node 3 returns within `dead_timeout`.

**Cost.** `cluster recover` needs object storage to replace one of two voters. An empty voter beside a dead, demoted
machine waits until storage can deny an object: with `lazypage store` on that machine, for `dead_timeout`.

**Tests.** `known/k05_one_lost_disk_after_recover`, `replaced_voter_and_an_empty_disk_wait_for_the_substitute`.
`known/k05_older_disk_and_empty_disk` passes only because P1 now states limit (a).

`known/k05_recover_marker_lost_with_store` shows what remains, and is expected to fail.
So is `followup/older_disk_after_recover_loses_commit`: with an older machine 1 instead of an empty one, the wait is only
0.5 s. A longer one would delay every restart beside a dead machine by `dead_timeout`.
