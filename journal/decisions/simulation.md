# Seeded simulation of consensus, placement and shards

## Problem
Recovery, membership change and garbage collection fail only in rare interleavings, and a failure must reproduce.

## Making real code deterministic
One thread and Tokio's paused clock fix the order of timers. That leaves randomness in `select!`, openraft's election timeouts
and hash map seeds.

| Option | Verdict |
| --- | --- |
| Tokio's `rng_seed` | Needs `--cfg tokio_unstable` for the whole build, and covers only `select!` |
| A simulation runtime under openraft | Covers openraft only; the shard and the layer cache use Tokio directly |
| Define `getrandom` in the program, one process per seed | Chosen: 20 lines, and covers every library. Linux only |

Trap: turning on logs changed the run, because the log filter created hash maps on the simulation's thread. The test of
reproducibility now compares runs with and without logs.

A process cannot be paused on a shared thread. Each start instead draws timers 0.6 to 1.8 times the default, which gives a slow
leader that still serves after a fast follower has replaced it. Without some such skew, a leader stops serving (0.8 s) before
an election can start (0.95 s), and a missing read barrier would be hard to see.

## Result
A seed is 40 simulated seconds on 3 to 5 nodes, and takes about 0.6 s of CPU. Seeds 0 to 9,999 at commit `6d451e6`: **no
violation**, over 1.9 million commits, 1.2 million syncs and 3.0 million reads of whole snapshots; 226,098 crashes, 22,825 power
losses of all nodes, 88,129 partitions, 22,414 wiped, 8,692 rolled-back, 8,738 corrupt and 22,928 failing disks; 30,954 membership
changes; 324,235 compactions and 835,585 deleted objects.

15% of the seeds wipe disks without waiting for the previous one to recover. 1,149 of those ended with a halted group, which is
allowed. All other seeds ended available, with every lease and outcome record readable from cold caches.

The first 2,000 seeds had found two defects: a bound that no voter could reach (`raft-recovery.md`), and an assertion in
openraft when the log fails during `apply`.

Later runs, as the code changed: about 8,200 seeds from 0 at `d69ac10` were clean. Of seeds 10,000 to 11,499 at `9aaff28`, **seed
10407 lost commits** through a tombstone that vouched (`raft-recovery.md`). So 10,000 clean seeds had missed a real defect.
With that fixed, seeds 10,000 to 10,999 showed no violation, but three left a group waiting for a tombstone's answer, which was fixed
in turn. With both fixes (`5924772`), seeds 0 to 11,499 were clean.

A quarter of the seeds now damage a disk just after a restart (`raft-recovery.md`). They may end halted only if a replica reports an unreachable
bound. One of 5,000 seeds then found a removed voter that was elected. With that fixed (`b54bbdc`), seeds 0 to 9,999 showed **no violation** over
2.1 million commits and 9,510 such overlaps. 12 of them ended halted after an overlapping restart, and 1,136 after overlapping wipes. Simulated nodes
report no load, so these seeds do not exercise the load balancer or the long pacing period.

## The checks can fail
Each mutation was applied alone and run on seeds 0 to 199. The count includes only violations of a promise, not assertions in
openraft, which the two recovery mutations also trip.

| Mutation | Seeds that caught it | First symptoms |
| --- | --- | --- |
| Acknowledge an append before its fsync | 8 | A sync goes backwards; two snapshots have one LSN |
| Vote during recovery: ignore the bound | 4 | The same |
| Vote during recovery: start after one peer's answer | 9 | The same |
| Count an empty disk's report | 3 | A promise check fails |
| Sync from a deposed leader: skip ReadIndex | 4 | A sync goes backwards |
| Skip the base check | 192 | Two snapshots have one LSN |
| Sweep without the watermark | 119 | A leased snapshot's object is missing |

At 1.5 to 4.5% per seed, the 60 seeds of the quick test would miss one of the rarer mutations up to 40% of the time. Run a thousand
after a change to consensus.

`history-checker.md` has a repetition of these checks on later code.

`write-path-simulation.md` describes how the devices, the nodes and SQL were added.
