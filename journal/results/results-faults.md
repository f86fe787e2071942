# Results: faults under load

8-core VMs, release builds, the servers beside the clients, fsync and TLS. The check on separate machines is in
`results-promise-check.md`.

## Campaign (target: 1,000 process faults and 1,000,000 operations without a violation; met)
`lazypage-sim campaign --work-dir DIR --parallel 2 --first-seed N`, split over 8 or 11 VMs for 7 minutes: the history checker, all
three modes, constant garbage collection, and 1 MB caches in every second run. Each row has new seeds.

| Build | Runs | Transactions | Commits | Process faults | Device faults | Message faults | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `0dd111c` | 55 | 1,657,551 | 794,210 | 1,587 | 15,822 | 28,121 | 0 |
| `3bb46f3` | 55 | 1,681,788 | 803,073 | 1,600 | 15,733 | 29,156 | 0 |
| `45454ca`, the final code | 40 | 1,228,139 | 585,334 | 1,123 | 11,663 | 20,744 | 0 |

## Seeded simulation (target: 10,000 seeds without a violation; met)
`lazypage-simulation` at `0dd111c`, in the development profile, so with assertions. No later commit changes the crates that it runs,
other than the encoding of a device's request, which it does not use.

| Fault model | Seeds | Failed | Ended halted, as the model allows |
| --- | --- | --- | --- |
| Drawn by each seed | 10,002 | 0 | 1,142 after overlapping wipes; 10 after a restart and one lost disk |
| `sequential`, which allows no halt | 2,700 | 0 | |

So one lost disk can still cost availability: in about 10 of 2,500 seeds that aim at it (`raft-recovery.md`).

## `lazypage-stress`
Runs of 60 s with 6 volumes and 18 devices, all three modes. Every second run has four nodes, which are drained and activated.

| Build | Runs | Commits | Process faults | Restored devices | Failed |
| --- | --- | --- | --- | --- | --- |
| `0dd111c` | 40 | 207,517 | 1,000 | 5,699 | 0 |
| `3bb46f3` | 40 | 201,542 | 973 | 5,469 | 1: the last row of the findings |
| `45454ca` | 40 | 152,365 | 955 | 3,977 | 0 |

## smoke.toml (met)
At `45454ca`, no violation in any mode, with the history checker. `script` and `checked` leave no unresolved write. `strict` leaves 278
of 1,300: its devices on a 300 ms link offer more than one commit per round trip to the busiest database.

## Commits resume after the leader fails (target: 2 s; missed in 1 of 70, then met in 567 of 567)
`lazypage-sim run benchmarks/workloads/failover.toml --seed N` at `3bb46f3`, `script` mode, 100 commits/s, six runs. The figure is the
longest time without an acknowledgement at any device.

| Fault | Count | Shortest | Median | Two longest |
| --- | --- | --- | --- | --- |
| Leader killed | 12 | 973 ms | 1,045 ms | 1,119 and 1,474 ms |
| Cut off from everything | 12 | 1,016 ms | 1,072 ms | 1,128 and 1,223 ms |
| Cut off from the other servers only | 12 | 1,046 ms | 1,081 ms | 1,141 and **2,099 ms** |
| Paused | 6 | 1,005 ms | 1,073 ms | 1,076 and 1,092 ms |

Six more runs had 42 gaps of 974 to 1,139 ms, and four at `45454ca` had 28 of 979 to 1,135 ms. With the earlier election timeout, 28 gaps were
1,135 to 1,335 ms.

### The long gap
The guesses were a split vote, or a hedge to a node that still knew the old leader. To trace it, the same workload ran for 250 s with a partition
of 3 s every 7 s, three in four from the other servers only, and with `openraft::engine::engine_impl=info` in `LAZYPAGE_LOG`. That was 15 runs
per build, in `script` mode at 100 commits/s, in the development profile, on a 32-core machine with a load average of about 100. The two builds'
runs overlapped for half of the time. Both guesses were wrong: **all 11 gaps above 2 s had one election, which was won by 1,141 ms.**

| Path | Gap | Before | After | Change |
| --- | --- | --- | --- | --- |
| The retry returns to the old leader | 2,064 to 2,307 ms | 11 of 390 partitions from the servers only | 0 of 390 | `8adb118` |
| A split vote | 1,512 to 1,727 ms | 10 of 525 | 1 of 525 | `6fcc06d` |
| A candidate's vote takes so long to store that it campaigns again | 1,883 ms | 1 of 525 | 0 of 525 | None |

| 525 gaps, ms | Median | p90 | p99 | Longest | Commit latency of a run: p99 | Maximum |
| --- | --- | --- | --- | --- | --- | --- |
| Before (`d030d82`) | 1,082 | 1,149 | 2,207 | 2,307 | 2,001 to 2,360 | 2,320 to 3,677 |
| With both changes | 1,086 | 1,153 | 1,336 | 1,727 | 1,134 to 1,475 | 1,749 to 3,079 |

With both changes, six runs of the unchanged `failover.toml` had 42 gaps of 990 to 1,140 ms. Simulation seeds 0 to 3,999 showed no violation
(843,296 commits, 58,507 leader changes), nor did three campaign runs (44,053 commits, 97 process faults).

**The retry.** A leader stops serving after 0.8 s without a quorum, and 0.3 s later sends `Undecided` for its pending writes. The transport
took that frame as an answer: it cancelled the hedge and kept preferring that node. The retry then waited there for a leader until it was hedged,
a second later. The gap showed this only if it happened to all 20 devices; the p99 of the commit latency shows that it was common for
single devices. Such a node is now tried last for 5 s. The cost is a handshake with another node, also when the old leader could have forwarded.

**The split vote.** Two followers whose timers expire within a round trip grant each other's pre-vote, and each votes for itself. That costs 0.4 to
0.55 s, not a second, so a miss takes two in a row. Now the lower node id refuses the other's request for 100 ms after its own. This change alone,
on one in-memory group with a simulated clock, 3,000 failovers per cell, from the isolation of the leader to the next commit:

| Longest message delay, and fsync | Repeated elections | Above 2 s | p99, ms | Longest, ms |
| --- | --- | --- | --- | --- |
| 1 and 2 ms | 23, now 0 | 1, now 0 | 1,108, now 1,104 | 2,068, now 1,115 |
| 5 and 10 ms | 67, now 5 | 3, now 0 | 1,576, now 1,175 | 2,130, now 1,603 |
| 20 and 50 ms | 245, now 39 | 31, now 1 | 2,151, now 1,753 | 3,265, now 2,755 |
| 1 and 300 ms | 312, now 303 | 543, now 551 | 2,295, now 2,275 | 2,785, now 2,315 |

**What remains.** With slow disks the target is missed, as the last row shows: an election needs two fsyncs in turn, and is repeated if they outlast the
candidate's timeout. And a single write can still take over 2 s, as in 8 of the 15 runs. That was not traced. By reading, a request that reaches the
old leader after it has stopped serving still waits there until it is hedged.

## What the checks found
Each failure was traced from its history, log or seed. `history-checker.md` has the gaps that had hidden the first ones.

| Symptom | Found by | Cause | Fix |
| --- | --- | --- | --- |
| Three of four shards never had a leader again | Campaign seed 3606, once in about 115 runs | A restarted node took the leader's uncommitted entries as its recovery bound, and that disk was then lost | `8f2630c`; a narrower case remains |
| A committed write was reported as `Blocked`, and the application made it again (P7) | Campaign seed 32702, once in 47 runs | A restored device refused a write by itself. A first fix covered only a write in flight | `2d9ca59`: only the server refuses |
| The same for a `strict` write in flight, without any restore (P7) | Stress | The same decision on the device | The same |
| `StaleSnapshot` for a write that a duplicate then committed (P2) | Stress, 9 of 11 runs | Its base was a pending commit, after a refusal in the same exchange | `c7b9667` |
| A row pointed at another device's row (P8) | Stress, 10 of 11 runs | A rowid was guarded only if its insert was replayed beneath the write | `4d98607` |
| `query` never returned | Stress, 4 of 95 runs; two have a backtrace | From `4d98607`: a `strict` write that had to be hidden stayed in the view | `04b0643` |
| Two devices never finished: every new write was `Blocked` | Campaign seed 41004, once in 10 runs | From `4d98607`: a refused insert that stayed in the outbox bound every later write | `20ec16d` |
| `create_snapshot` and `delete_snapshot` failed although they were applied | Stress, 3 of 83 runs | Their retries were not idempotent | `d16eb28` |
| A queued write overwrote a row after all servers were restored from an older copy (P8) | By hand; the edge case had no test | The device's history was checked after its writes | `b650c79` |
| A shard halted with no bad disk | Simulation, 1 of 5,000 seeds | From `8f2630c`: a removed voter copied its own removal, and won an election | `b54bbdc` |
| `SnapshotExpired` on a device whose clone had synced | Stress, once locally and once on separate machines | The clone was copied during a sync, and released that sync's lease. It was in memory, and so had its original's instance id, which is a stated limit of P6 | None in the product. Stress clones now have their own id, as a copied directory has (`c966aa0`, reviewed). With a shared id the new test fails |

Three of these came from fixes of earlier rows, so each fix needs the whole check again.

## What the first campaigns found
| Symptom | Cause | Fixed in |
| --- | --- | --- |
| A node stopped flushing for good after a store fault | SQLite jobs filled Tokio's blocking pool while they waited for page reads that needed the same pool | node |
| Queued strict writes failed with `SnapshotNotFound` | Their base belonged to a refused predecessor, in the same exchange or in one whose reply was cut off | node, client |
| `retry` never returned after a device was killed | It attached again and again to the refused entry with the same id | client |
| An outbox never emptied: "the earlier write has not arrived" | A sent write required one that had been refused on the device and discarded | client |
| A killed node could not bind its port again | The local cluster's ports overlapped that machine's ephemeral range | cluster |
| "Queued write was dropped", 1 to 3 times in most strict runs | The simulator's own error: when a crash interrupted `discard_write`, it forgot the refusal that it had just received | simulator |
| A device repeated `SnapshotExpired` for ever | The cluster had recorded that refusal, and the simulator kept the transaction id | simulator |

The "dropped" one changed a check. The application is now credited with a refusal once `wait` has returned it; a write that
vanishes without that is still a violation, both here and in the history checker.
