# Results: faults under load

8-core VMs (AMD EPYC), release builds, three nodes and three stores beside the simulator, fsync and TLS.

## Commits resume after the leader fails (target: 2 s; met)
`lazypage-sim run benchmarks/workloads/failover.toml --seed N`, `script` mode, 100 commits/s, four runs. The figure is the
longest time without an acknowledgement at any device.

| Fault | Count | Gap |
| --- | --- | --- |
| Leader killed | 8 | 1,165 to 1,312 ms |
| Cut off from everything | 8 | 1,171 to 1,299 ms |
| Cut off from the other servers only | 8 | 1,135 to 1,335 ms |
| Paused | 4 | 1,175 to 1,259 ms |

## smoke.toml
No violation in any mode, with the history checker (on the shared 32-core machine). `script` and `checked` leave no
unresolved write. `strict` leaves 307 of about 1,300: its devices on a 300 ms link offer more than one commit per round
trip to the busiest database, and a device that falls asleep with the reservation blocks the others for 2 s.

## Campaign (target: 1,000 process faults and 1,000,000 operations without a violation)
`lazypage-sim campaign --work-dir DIR --parallel 2 --first-seed N`, split over eight VMs, with the history checker, all
three modes, constant garbage collection, and 1 MB caches in every second run. The build was that of the commit "Give a
write a new id after it was refused for an expired snapshot"; later commits were not covered.

| Runs | Transactions | Commits | Process faults | Device faults | Message faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 40 | 1,036,759 | 537,325 | 1,174 | 11,722 | 17,981 | 0 |

These runs reach the target's counts, but the suite is **not** free of failures: one from an earlier campaign is not fixed.

**A restart and one lost disk can halt a shard.** In seed 3606, once in about 115 runs, three of four shards never had a
leader again. In each, the stored recovery bound was one or two entries above all three logs (for example 2,835, with logs
ending at 2,833, 2,674 and 2,674). By the schedule, node 1 restarted at the moment that node 2 was wiped; it must have
adopted node 2's uncommitted entries as its bound. It cannot tell that from a rollback of its own disk, in which case
those entries were committed, so halting is the safe answer. Nothing is logged, and only `cluster force` ends it. The
seed depends on timing: on the build above, one of three further runs of it left all nodes unready in the same way
(`campaign --first-seed 3606 --parallel 1 --min-faults 1 --min-operations 1`). Those three are not in the table.

The schedules of the short smoke test and of the campaign are unchanged.

## What the earlier runs found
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

## A write reported as refused had committed

The campaign at `569717e` ran 47 runs, 1,319,044 transactions and 1,380 process faults. One failed: seed 32702, `checked`, with
`MisreportedOutcome`, and the simulated application then made the change a second time. The history shows a write that committed
with no requirement, and a restart of its device from an earlier state in which it followed a chain of queued writes. It was reported
as refused while in flight, 100 ms before the server's `Committed` arrived. The only path found that does this is the removal of a
refused entry, which blocked its dependents on the device. That assumed that a dependent cannot have been applied, but another copy
of the replica can have sent it under the same id without the requirement.

A first fix covered only a dependent in flight. The server now decides every refusal (`write-cancellation.md`).
