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
- **A removed voter must not campaign.** Found by one seed in 5,000, with no bad disk. After a restart of all nodes, openraft let a removed
  voter that did not know its removal was committed win an election. It was then turned into a tombstone with one unreplicated entry, which two
  restarted replicas took as their bound. Such a leader also breaks the assumption that recovery asks the leader. Test:
  `removed_voter_is_not_elected_after_a_restart`. Copying entries with a report (below) had opened this path: it gave the removed
  voter the entry that removes it.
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
- One lost disk can still halt a group that has no leader; see the next section.

Later changes: `voter-demotion.md` removes most of the cost of a dead node, and `raft-engine.md` replaces openraft and its timers.

## A restart and then one lost disk
The process fault campaign halted once in about 115 runs (seed 3606), with logs ending at 2,833, 2,674 and 2,674, every bound at 2,835,
and nothing logged. A restarted replica X had taken its bound from the leader's last entry, and the leader's disk was lost before
that entry was copied. The simulation had excluded this overlap.

After the loss, two histories leave identical disks: X is intact and 2,835 was never committed; or X was rolled back, and had
committed 2,835 with the leader. So the evidence must be collected *before* the loss.

| Option | Verdict |
| --- | --- |
| Lower the bound when fresh answers show that no log reaches it | Rejected. Fresh answers are the same in both histories, so a rollback and a later wipe would lose a commit silently, where they now halt |
| Store no bound until the entries are held, and start over if their holder is lost | Rejected. It forgets the same knowledge, for as long as the catch-up takes |
| **A running leader reports what it has counted** | Chosen. Its memory survives any rollback of X, so it tells the histories apart |
| **A report carries the entries that the asker lacks** | Chosen for groups without a leader. The bound and its entries are stored by one fsync. Up to 1 MiB, and only if the asker's log is a prefix of the reporter's |

The leader's bound is the later of its last applied entry and the highest acknowledgement that it ever accepted from X.
- The commit index alone is unsafe: X's acknowledgement may wait for the leader's own fsync, and commit after the report. Test:
  `bound_covers_an_acknowledgement_that_the_leader_has_not_yet_applied`.
- An acknowledgement of X's previous process may still be in the network, so the report invalidates all unanswered appends to X.
- The leader must have applied an entry of its own term, which covers earlier terms. Logs with a later term still count.

Copying entries without a leader is safe because X's log only grows along the log of some past leader, and X acknowledges nothing by it.

The simulation has a new fault model for this (`--fault-model overlapping-restarts`): it restarts one node or all, and damages a disk
within the next 500 ms, about four times per seed.

| Variant | Seeds of 300 that ended halted |
| --- | --- |
| Before | 83 |
| The leader's bound alone | 61 |
| Entries in reports alone | 0 |
| Both changes | 1, and 3 of 1,500 further seeds |

The wrong guess was that the leader's bound would do most of the work. The simulation's logs are a few kilobytes, so a report can always
carry them. Under real load, a replica that was down for a second lacks more than 1 MiB, and only the leader's bound helps
(`uncommitted_entry_of_a_running_leader_does_not_halt_the_group`). A first version also copied a learner's entries, which an older test refused.

What remains is a group without a leader, in which X lacks 1 MiB or more, is behind a checkpoint or has a divergent log, and whose only copy of the last
entries is lost before the next leader replicates them. Replicas then log `the group is halted`, and `cluster status` shows it.

## Timers
A follower waits for openraft's leader lease (550 ms) and then 400 to 550 ms. A leader that can send but not receive would
hold its followers for ever. openraft's own remedy counts time, so a leader paused for 0.7 s would lose its term. Ours counts
unanswered heartbeat rounds. Heartbeat replies do not wait for the follower's fsync: syncs of up to 3 s cause no election
(`slow_disks_cause_no_election`). Failover times are in `raft-cpu.md`.
