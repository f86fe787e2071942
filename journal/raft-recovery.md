# Recovery at every start

## Problem
Raft assumes that a disk keeps what it synced. A wiped or restored disk breaks that: with A and B holding a commit that C
lacks, a forgetful A helps C win, and the commit is gone. openraft does not guard against it, and a node cannot tell that
its disk is old.

## Options
| Option | Verdict |
| --- | --- |
| Rejoin under a new id after a wipe | Covers empty disks only. An older copy looks like a normal restart |
| Ask a majority at start | Unsafe: A and C are a majority. As a mutation, the simulation shows lost commits (`simulation.md`) |
| Ask all other voters, and adopt a bound | Chosen. Cost: one dead node plus one restart halts their common shards |

The cost is smaller than it first seemed: an empty node with the dead node's id recovers from the two intact ones, the
recovering one included, and then unblocks it. No force is needed and nothing is lost.

## What had to change from the first design
- **"A node below its bound vouches for nobody" deadlocks a whole-cluster restart** (found by reasoning). With logs of 10, 10
  and 8 entries, the third node may finish its queries first. It is then below its bound, so the others wait for it, and it
  cannot catch up without a leader. It now reports the bound in place of its log, which says at least as much as an intact disk.
- **The bound must be stored.** Otherwise a wiped node that restarts before it has caught up looks intact, and a second
  wipe loses the commit. Test: `two_nodes_wiped_in_turn_do_not_continue_without_a_commit`.
- **A report waits for an fsync.** A leader replicates before its own fsync. A bound on such an entry, followed by a power
  loss, could never be reached.
- **Learners' logs must not count.** Found by the simulation (about 1 seed in 500 did not recover; the one that was traced
  had this cause): a learner held entry 18, the voters 8, 15 and 17, and the old leader had lost its disk. All waited for 18.
  With only voters counted, the leader must be a voter, so a leader may not remove itself; it transfers leadership first.
- **A learner needs only a majority.** With all voters required, no node could ever replace a dead one.
- **The newest membership's voters are not always enough** (found by reasoning; no seed reached it). Until a majority holds
  the entry that drops a voter, that voter can be elected with a vote that the recovering node has forgotten. Always asking the
  previous voters would block every restart after a dead node's replacement, so they are asked only while that is possible.
- **A tombstone must not vouch.** Found by simulation seed 10407, after about 20,000 runs without a violation: two snapshots had one LSN. A node
  was rolled back to a time when it held a replica, and the placement service removed that replica before it had recovered. The
  tombstone kept the old membership for ever, and later let a second rolled-back node revive it. Test:
  `tombstone_of_a_rolled_back_replica_does_not_vouch`. From a dropped voter, any answer now suffices, or 3 seeds in 1,000 halt.
- **Nodes that have answered are asked again.** The first version kept the first answer, and so never noticed that the
  group had been forced on without the voter that it waited for.
- **Reports carry the newest snapshot.** A snapshot of committed state is valid whether or not its announcement commits, so a
  restarting replica takes the newest that anyone knows. Old checkpoints can therefore be deleted while a replica is down.

## Forcing a group
The forced term is the next multiple of 2^24, and the bits above count *eras*. Without that, a returning replica of the lost
majority kept applied commands that the forced log lacks. Its first append even tripped an assertion in openraft, before any
vote was saved, so the check sits in front of Raft. That test also showed that a panic in openraft's core or in `apply` left
a replica that still reported itself healthy. Both now stop the node.

## Known gaps
- Two bad disks at once, at least one an older copy, cannot be detected.
- One bad disk can halt a group if it overlaps a restart. The restarted replica takes its bound from the leader's last entry; if the
  leader's disk is lost before that entry is copied, no log reaches the bound. The replica cannot know that its own disk was intact,
  so it waits, and logs nothing. The simulation excludes this overlap from its availability check. The process fault campaign hit it once
  in about 115 runs: the three logs ended at 2,833, 2,674 and 2,674, and every bound was 2,835.

## Timers
A follower waits for openraft's leader lease (650 ms) and then 450 to 650 ms. A leader that can send but not receive would
hold its followers for ever. openraft's own remedy counts time, so a leader paused for 0.7 s would lose its term. Ours counts
unanswered heartbeat rounds. Heartbeat replies do not wait for the follower's fsync: syncs of up to 3 s cause no election
(`slow_disks_cause_no_election`). Failover times are in `raft-cpu.md`.
