# Demoting silent voters

## Problem
A recovery needs the reports of all other voters (`raft-recovery.md`). In 0.1.0, one dead node and one restart therefore halted
their common shards until the dead node returned. On three machines no other node can replace it, so that was any maintenance day.

## Options
| Option | Verdict |
| --- | --- |
| Recover from a majority | Unsafe. To the two nodes that run, "B is intact and A is dead" equals "B was rolled back and A is cut off" |
| Record a clean shutdown on the disk | A backup taken while the node is stopped contains the record too. It also does nothing for a crash |
| Let the metadata group remove the dead node | That group has the same problem, and a removed replica loses its log |
| **The leader demotes a silent voter to a learner** | Chosen. With two voters every commit is on both, so "all other voters" is the one survivor |

The cost: two voters need each other. If the demoted node returns and a voter fails before the promotion, the group waits for that
voter, where three voters would have continued. The window is the catch-up time plus up to 250 ms. A timeout of 5 s keeps restarts and
short partitions from opening it at all.

Silence is counted in heartbeat rounds while the leader has a quorum, so a leader that was paused demotes nobody. A promotion needs a
recent answer as well as a small lag, because a dead learner of an idle group does not lag.

## What the simulation found
The fault model `long-outages` stops or cuts off a node for longer than the timeout. It watches every replica's view of the membership. After a
random number of changes in those views, it restarts a node with an intact, empty, corrupt or older disk, and often moves the partition. It
does the same during the promotion. Older disks are images from earlier steps.

- **A promotion in one step loses commits** (1 of the first 300 seeds). The wrong guess was that openraft always uses joint consensus. For a
  change of one voter it does not. Voters {1, 2} became {1, 2, 3} with the acknowledgements of 2 and 3, while 1 crashed. Then 2 was wiped. It
  heard from 1 first, whose newest membership was {1, 2}, so it asked nobody else. The two elected 1, which lacked 70 committed entries. Every
  change is now joint, so a majority of the old voters knows the new ones. Test: `promotion_does_not_commit_without_both_voters`.
- **A node deleted a replica that had just been promoted** (1 of 1,500 seeds; it halted after a further wipe). A returning node was told by one
  topology that it had been replaced. The next topology, 100 ms later, assigned it again, and the leader added and promoted the old replica. The node
  then acted on the first topology. This race existed in 0.1.0. A replica is now removed only on a topology that was confirmed after its
  last message from a leader.

With both fixed, seeds 0 to 9,999 of all fault models showed **no violation**: 2.5 million commits, 24,180 demotions, 2,344 bad disks during a
joint membership, 3,972 with two voters, and 2,470 recoveries without a node. Two `long-outages` seeds ended with an unreachable bound, which is the known
gap of `raft-recovery.md`.

## The checks can fail
Each mutation alone, on 300 seeds of `long-outages`:

| Mutation | Seeds that caught it |
| --- | --- |
| One of two voters recovers from its own disk | 40 |
| `cluster recover` counts a survivor with an empty disk | 6 |
| One of two voters accepts the learner's report instead | 1 |
| Change one voter without joint consensus | 0, and 1 in the run above |

The last two were too rare. The model now also cuts off a second node at the chosen step and lets commits pass before the disk goes bad. `raft-engine.md` has the counts with that.

## One lost node
After a power loss, all three nodes are voters and none can be demoted.

| Option | Verdict |
| --- | --- |
| `cluster force` | Reads one log, so it can lose commits, and it changes the volumes' ids |
| Start an empty node with the lost id | Loses nothing, and still works. It needs a machine at that address |
| **`cluster recover` waives the lost node's report** | Chosen |

The waiver is plain Raft: with intact disks, a majority is enough. It is safe even if the node is only cut off. What it gives up is the
detection of an older copy among the survivors, so only an operator may ask for it, and it is held in memory. Empty and corrupt disks are still
detected: every quorum must contain a replica with an intact log.

The lost node may also be one of only two voters. The other then holds every commit, but has no quorum.

| Option | Verdict |
| --- | --- |
| Let the remaining voter continue alone | Commits would be on one disk |
| Write a new membership on the remaining voter | The learner may hold a commit that it lacks, if the lost leader had just completed a promotion |
| **Elect with the learner in the lost voter's position** | Chosen. The most recent log wins as in any election, and the term's first entry is the new membership |

The remaining voter is in every quorum before and after, so the step needs no joint change. The lost node never learns of it, so its disk is an older
copy until it has recovered. The declaration expires after a second unless the command repeats it.

## Measured
Three nodes and three stores on loopback, 24 shards, a development build, on a 32-core machine with a load average of 35 to 45. One node and its
store were killed, and a second node was killed and started 15 s later. From that start, the first `strict` commit on each of 16 volumes took
0.25 to 0.78 s, 0.19 to 0.72 s and 0.15 to 0.68 s in three runs. In 0.1.0 there is no such commit.
