# One loop for all Raft groups

## Problem
At the morning's 3,000 commits/s, Raft took 0.29 ms of CPU per commit over three nodes. The budget for everything is 0.95 ms. A commit is
about 2.3 commands, spread over 24 groups, so each group's traffic is thin. `raft-cpu.md` had already batched what it could. What remained was
flat: each entry passed through some twenty of openraft's tasks and channels.

## Roofline
A 2 KiB command is encrypted and decrypted twice, checksummed three times and copied about ten times: about 10 µs (calculated). A period needs one
fsync and two batches per node. Here an fsync costs about 0.3 ms of CPU, and a batch with its response about 0.1 ms (estimated from the profile).
At a period of 16 ms and 6,900 commands/s, that adds 14 µs per command. So the limit is near 24 µs per command, or 0.055 ms per commit.

## Options
| Option | Verdict |
| --- | --- |
| Keep openraft, and lengthen the period | 63 µs per command at 64 ms, but each command then waits 41 ms |
| raft-rs | Not tried. It has no tasks. But it applies a membership at commit, assumes that a follower never loses its log, and has protobuf types. Recovery would need the same hooks as in openraft, and the stored log a translation |
| **Our own state machine** | Chosen. Raft itself is 1,000 lines. The log in memory, its stored format and the rules of recovery were ours already |

The crate grew from 4,860 to 6,040 lines, and lost 19 dependencies. Its files no longer import each other in cycles.

## Design
- `driver` is the only loop. It passes events to `engine`, which performs no I/O, and then sends what one step has produced.
- **Appends are pulled, not queued.** When a peer's link is free, each leader with news builds one append. A slow peer gets fewer, larger appends, and no
  queue holds entries.
- **A follower answers at once with its durable prefix, and again after the fsync.** One kind of reply serves as heartbeat, read confirmation and acknowledgement.
- **Each request has a serial.** Replies below a follower's minimum serial are ignored. That one rule handles stale conflicts, failed batches and the
  fence of a restarted follower. It replaced the process incarnations and the separate fence.
- **Messages that need durability wait for a sequence number of the log.** Pre-votes wait too, so a node with a stalled disk never campaigns.
- **A leader without a quorum steps down after 8 ticks.** That replaced muting. Counting ticks exempts a paused process.
- Recovery is a state machine in the same loop. Its decisions (`recovery/reports.rs`) are unchanged.
- Read barriers leave with the next round, as commands do. On an idle node a round starts at once.

## Measurements
`examples/benchmark.rs`: three hosts in one process, 24 groups, real fsync, mutual TLS, 6,900 commands/s of 2 KiB, open loop. The 32-core machine had a load
average of 25 to 80, so trust the counts more than the times. The benchmark now leaves out its load generator and the page faults of growing logs, which were more than
half of the old figures.

| Variant | µs per command | fsyncs per node and second | p50, ms |
| --- | --- | --- | --- |
| openraft | 153 / 157 / 157 | not counted | 13 |
| The loop, with the old pacing | 83 / 83 | 196 / 204 | 11 |
| The loop, and a full batch of 32 commands instead of 8 | 66 / 70 | 159 / 147 | 14 |
| The loop, and shared rounds | 69 / 63 | 106 / 107 | 11 |
| Both, but the fsync does not wait for the other neighbour | 65 / 69 | 141 / 140 | 14 |
| **Both (chosen)** | **59 / 59 / 59** | 82 / 82 / 85 | 12 |

The first and last rows were run alternately, and so were the four between them. At 2.3 commands per commit, 59 µs are 0.14 ms per commit, which is 2.5 times the roofline.

| Other cases | openraft | The loop |
| --- | --- | --- |
| A period of 64 ms (`--busy`), µs per command; one run, before shared rounds | 63 | 46 |
| An idle node, % of a core | 1.6 to 2.2 | 0.6 to 0.9 |
| 100 commands/s: p50, p99; one run | 2.0 ms, 9.9 ms | 1.5 ms, 4.0 ms |
| 48 failovers: median, longest | 0.91 s, 1.06 s | 0.91 s, 1.03 s |

**Shared rounds.** With independent timers, a node synced three times per period: for its own entries and for each neighbour's. It now starts its round
when a neighbour's entries arrive in the second half of its period. Of two nodes, one is always in its second half, so they lock. The fsync then waits up to 2 ms for the other neighbour.
The wrong guess was that joining rounds would suffice: without that wait, it saves almost no fsync.

Before shared rounds, the log's thread took 37% of the CPU, most of it in `fdatasync`. The loop's thread, with its TLS, took 40%, and the inbound connections the rest.
Not tried: recycled segments, which would spare each fsync the file's new size, and commands that share the batch's buffer.

## Proof
The tests of recovery and replication passed unchanged, except that a full batch is now 32 commands. The logs of 0.1.0 open: the encoding has the same bytes, and the
stored fixture is read. A seed of the simulation takes 0.3 s instead of 0.6 s.

The simulation found one defect, in 1 of about 8,000 seeds. A recovery no longer waited for its fsync, since every later vote and acknowledgement does. But readiness did not wait either.
A wiped node became ready, a second disk was damaged, and a power loss emptied the first again. Test: `replica_is_not_recovered_until_its_log_is_durable`.

With that fixed, seeds 0 to 9,999 showed **no violation**: 2.7 million commits, 229,963 crashes, 24,784 demotions, 2,817 bad disks during a joint membership and 2,796 with two
voters. 11 seeds ended with an unreachable bound after an overlapping restart, and 1,027 halted after overlapping wipes. Both are allowed, and as frequent as before.

A second reader then found what the simulation cannot reach, since it never has a sole voter. Such a voter won before its vote was durable, and sent its first entry to its
learners. After a power loss it could lead that term again. Test: `sole_voter_sends_nothing_to_a_learner_until_its_vote_is_durable`. With that fixed, seeds 10,000 to 19,999 showed no violation.

Each mutation was applied alone. The counts include the replica's own assertions, such as the replacement of a committed entry.

| Mutation | Seeds that caught it |
| --- | --- |
| A follower acknowledges before its fsync | 2 of 200 |
| The leader counts itself before its fsync | 3 of 200 |
| Vote during recovery: ignore the bound | 43 of 200 |
| Vote during recovery: start after one peer's answer | 49 of 200 |
| Count an empty disk's report | 12 of 1,000 |
| Skip the confirmation of a read | 1 of 1,000, and two unit tests |
| Vote without comparing logs | 104 of 200 |
| A follower commits beyond its matching prefix | 89 of 200 |
| A joint quorum needs only the new voters | 10 of 1,000 |
| Change one voter without joint consensus | 9 of 300 (`long-outages`) |
| One of two voters recovers from its own disk | 37 of 300 (`long-outages`) |
| `cluster recover` counts a survivor with an empty disk | 4 of 300 (`long-outages`) |
| `cluster recover` elects a learner without the remaining voter | 3 of 300 (`long-outages`) |
| Commit an earlier term's entry by counting | 0 of 1,000; a unit test catches it |
| No fence for a restarted follower | 0 of 1,000; two unit tests catch it |
| Never ask a dropped voter | 0 of 300; a unit test catches it |
| One of two voters accepts the learner's report | 0 of 300; `one_of_two_voters_does_not_recover_from_the_learner` catches it. The other voter is still in every quorum, so it needs a stale membership as well |

The read mutation was caught in 2% of the seeds with openraft. Why it is rarer now was not found out. A fault that pauses a leader would be the direct way to reach it.
The two mutations of the shard in `simulation.md` were not repeated, since they do not involve Raft.

## On three 4-core machines
In `script` mode, the loop lowered the nodes' CPU by 6% (one comparison). In `checked` mode at 2,000 commits/s, its thread had 9% of the samples. That includes applying the
commands and the TLS of outgoing batches. This crate's own functions had 1.2%.
