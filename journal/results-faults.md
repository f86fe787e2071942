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

## Commits resume after the leader fails (target: 2 s; missed in 1 of 70)
`lazypage-sim run benchmarks/workloads/failover.toml --seed N` at `3bb46f3`, `script` mode, 100 commits/s, six runs. The figure is the
longest time without an acknowledgement at any device.

| Fault | Count | Shortest | Median | Two longest |
| --- | --- | --- | --- | --- |
| Leader killed | 12 | 973 ms | 1,045 ms | 1,119 and 1,474 ms |
| Cut off from everything | 12 | 1,016 ms | 1,072 ms | 1,128 and 1,223 ms |
| Cut off from the other servers only | 12 | 1,046 ms | 1,081 ms | 1,141 and **2,099 ms** |
| Paused | 6 | 1,005 ms | 1,073 ms | 1,076 and 1,092 ms |

The long one is not explained, since a run that passes keeps no log. It is one second more than the others, which fits a second
election, or a request that was hedged after 1 s to a node that still knew the old leader. Six more runs with histories, to trace
it, on the shared 32-core machine, had 42 gaps of 974 to 1,139 ms. Four runs at `45454ca` on a VM had 28 gaps of 979 to 1,135 ms;
that commit was not aimed at the long gap. With the earlier election timeout, 28 gaps were 1,135 to 1,335 ms.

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
