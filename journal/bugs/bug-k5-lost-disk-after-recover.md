# K5: one lost disk after `cluster recover`, or an older and an empty disk, loses a commit

Status: (b) is fixed for an empty disk, and by K615 for an older one. (a), and (b) with a frozen node that was declared lost, are outside the fault model

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. (b) After a demoted
replica had replaced a lost voter, that voter and an empty disk recovered from each other. (a) An older and an empty
disk served without a commit that only they had held.

**Cause.** (b) The replaced voter never learns of the change, so only one of the two old voters has it. (a) No disk has
a trace of the commit.

**The fix of release 0.3.0.** (b) `cluster recover` stores a marker for the old membership before the election (`markers.rs`). One of two
voters whose learner does not answer looks for it. It waits for the answer if its disk is empty, or if both voters are
starting on S3. Otherwise it waits 0.5 s.

**Why (a) has no fix.** Let A be empty, B rolled back and C behind. No disk or object has the commit, so it cannot be kept.
Nor can its loss be noticed: all of them equal those of a history in which B is intact and only A had an unacknowledged
entry. Halting there would halt after every lost disk, against B1. A third copy before each acknowledgement would stop all
commits while one node is down, against B1 too.

**Why the rest of (b) was left.** Take three machines with stores, of which 3 is demoted. In history A, machine 3 stays dead,
2 stops, and 1 and 2 restart, machine 1 intact or empty. In history B, machine 3 returns while 2 is down; 1 and 3 recover and
commit; 3 dies; and 1 and 2 restart, machine 1 rolled back or empty. Machines 1 and 2 have the same disks and messages in both,
so they act alike. P5.2 and P1.3 require them to serve in A.

**What failed.** Halting in A was built and run: only the denial of every store counted, and only the restart of one intact
voter went on without it. Both cases of B passed. But `security/rebuilt_cluster_accepts_revoked_device_after_restart`, a
restart beside a dead machine, then needed an operator. And B still lost its commit if node 2 had been frozen instead of
stopped. So it was undone.

**Cost.** `cluster recover` needs object storage to replace one of two voters. An empty voter beside a dead, demoted
machine waits until storage can deny an object: with `lazypage store` on that machine, for `dead_timeout`.

**Tests.** `replication/k05_one_lost_disk_after_recover`, `replication/k05_slow_marker_on_s3`,
`replaced_voter_and_an_empty_disk_wait_for_the_substitute`.

## Release 0.4.0: an empty voter waits

The argument for (b) assumed that the shard must serve in history A. That is a choice, and it can differ for each kind of disk.

| One of two voters starts, and the demoted member is silent | Rule | Cost |
| --- | --- | --- |
| Its disk is empty or corrupt | It waits for that member, or for `cluster recover` | A lost disk beside a dead machine needs an operator |
| Its disk looks intact, and the other voter is starting too | It waits until object storage denies the marker, now on `lazypage store` too | With a store on the dead machine, up to `dead_timeout` |
| Its disk looks intact, and the other voter is running | It waits 0.5 s for the marker, as before | None |

The failed attempt above halted in the second row. The distinction between S3 and stores is deleted.

**(a) is outside the fault model.** A commit is on two disks, and P1 allows one bad disk. In (a) both are bad: one is empty,
and one is older. `replication/k05_older_disk_and_empty_disk` asserts that limit, and that a device which saw the commit is told.

**The rest of (b) is outside the fault model.** It needs all of these: the operator declares node 2 lost; nodes 1 and 3 commit;
disk 1 is replaced by a copy from before the declaration; node 2 returns although it was declared lost; node 3 is absent; and the
marker is unreadable, because its copies are on machines 1 and 3, or because node 2 was only frozen and storage takes over 0.5 s.
Physically, that is one bad disk and one crashed machine. What puts it outside is the false declaration: a disk that was declared lost
returns, and claims a vote that was given away. If node 2 returns on an empty directory, as the manual now says, it waits for node 3,
and nothing is lost. A first version of this proof called disk 2 a second older copy; a model reviewer rejected that as a mere definition.
Tolerating the false declaration would halt every restart beside a dead machine.

**Tests.** `storage/k05_recover_marker_lost_with_store`, `replication/older_disk_after_recover_loses_commit`, `either_voter_recovers_from_the_other_alone`.
