# K5: one lost disk after `cluster recover`, or an older and an empty disk, loses a commit

Status: partly fixed, with proofs that the rest has no fix: (a), and (b) with an older disk beside a "lost" node that never stopped

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. (b) After a demoted
replica had replaced a lost voter, that voter and an empty disk recovered from each other. (a) An older and an empty
disk served without a commit that only they had held.

**Cause.** (b) The replaced voter never learns of the change, so only one of the two old voters has it. (a) No disk has
a trace of the commit.

**Fix.** (b) `cluster recover` stores a marker for the old membership before the election (`markers.rs`). One of two
voters whose learner does not answer looks for it, and only the denial of *every* store counts. It waits for that answer,
unless its own log is intact and the other voter is running.

**What failed.** The first fix accepted the denial of all stores but a dead one, and let two intact disks wait only 0.5 s.
On three machines, the marker can be on the bad disk and the dead machine alone.

**Why (a) has no fix.** Let A be empty, B rolled back and C behind. No disk or object has the commit, so it cannot be kept.
Nor can its loss be noticed: all of them equal those of a history in which B is intact and only A had an unacknowledged
entry. Halting there would halt after every lost disk, against B1. A third copy before each acknowledgement would stop all
commits while one node is down, against B1 too.

**Why the rest of (b) has no fix.** In history A, machine 3 is dead and demoted, machine 1 is down for a while, and node 2
waits. In history B, machine 2 is cut off or frozen during that time; machines 1 and 3 recover without it and commit; 3
dies, and 1 is rolled back. Machines 1 and 2 then have the same disks and memory in both. A is any restart beside a dead
machine, so refusing it would end P5.2 and the purpose of demotion. B needs an operator to declare a running node lost,
and two more faults. Storage outside the three machines separates them, if it answers within 0.5 s.

**Cost.** `cluster recover` needs object storage to replace one of two voters. While a demoted node and some store are both
down, a restart of both other voters, or an empty disk, needs `cluster recover`.

**Tests.** `known/k05_one_lost_disk_after_recover`, `known/k05_recover_marker_lost_with_store`,
`followup/older_disk_after_recover_loses_commit`, `known/k05_two_voters_restart_beside_dead_machine`,
`replaced_voter_and_an_empty_disk_wait_for_the_substitute`. `known/k05_older_disk_and_empty_disk` and
`known/k05_lost_node_was_only_paused` are expected to fail.
