# K5: one lost disk after `cluster recover`, or an older and an empty disk, loses a commit

Status: partly fixed, with proofs that the rest has no fix: (a), and (b) if the marker is only on the bad disk and an absent machine

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. (b) After a demoted
replica had replaced a lost voter, that voter and an empty disk recovered from each other. (a) An older and an empty
disk served without a commit that only they had held.

**Cause.** (b) The replaced voter never learns of the change, so only one of the two old voters has it. (a) No disk has
a trace of the commit.

**Fix.** (b) `cluster recover` stores a marker for the old membership before the election (`markers.rs`). One of two
voters whose learner does not answer looks for it. It waits for the answer if its disk is empty, or if both voters are
starting on S3. Otherwise it waits 0.5 s.

**Why (a) has no fix.** Let A be empty, B rolled back and C behind. No disk or object has the commit, so it cannot be kept.
Nor can its loss be noticed: all of them equal those of a history in which B is intact and only A had an unacknowledged
entry. Halting there would halt after every lost disk, against B1. A third copy before each acknowledgement would stop all
commits while one node is down, against B1 too.

**Why the rest of (b) has no fix.** Take three machines with stores, of which 3 is demoted. In history A, machine 3 stays dead,
2 stops, and 1 and 2 restart, machine 1 intact or empty. In history B, machine 3 returns while 2 is down; 1 and 3 recover and
commit; 3 dies; and 1 and 2 restart, machine 1 rolled back or empty. Machines 1 and 2 have the same disks and messages in both,
so they act alike. P5.2 and P1.3 require them to serve in A.

**What failed.** Halting in A was built and run: only the denial of every store counted, and only the restart of one intact
voter went on without it. Both cases of B passed. But `operations/rebuilt_cluster_accepts_revoked_device_after_restart`, a
restart beside a dead machine, then needed an operator. And B still lost its commit if node 2 had been frozen instead of
stopped. So it was undone.

**Cost.** `cluster recover` needs object storage to replace one of two voters. An empty voter beside a dead, demoted
machine waits until storage can deny an object: with `lazypage store` on that machine, for `dead_timeout`.

**Tests.** `known/k05_one_lost_disk_after_recover`, `known/k05_slow_marker_on_s3`,
`replaced_voter_and_an_empty_disk_wait_for_the_substitute`. Expected to fail: `known/k05_older_disk_and_empty_disk`,
`known/k05_recover_marker_lost_with_store` and `followup/older_disk_after_recover_loses_commit`.
