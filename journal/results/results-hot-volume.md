# Results: one hot volume, and queued writes

8-core VMs (AMD EPYC, of uneven speed), release builds, three replicas, fsync and TLS. *Apart* is three server VMs and
three load VMs; *together* is all on one VM. Each row is one run unless it says otherwise, and no run had a violation.
All invariants were checked; `integrity_check` ran only where noted. The reasoning is in [hot-volume.md](../decisions/hot-volume.md).

## Build `038e029`, apart
One run each, on one set of VMs. The later sections are from earlier builds.

| Workload, mode | Result | Target |
| --- | --- | --- |
| `hot.toml`, `script` | 99.72% acknowledged; bad-link commit latency 332 / 440 ms (p50 / p99); worst device 0.981 | met |
| `hot.toml`, `checked`, full mix | 99.63%; 383 / 1,963 ms; worst device 0.958; 5.9% conflicts | none |
| `queued.toml`, `script` | `wake_to_first_ack` 764 / 813 ms; all wakes complete | met |
| `queued.toml`, `checked` | 788 / 1,451 ms; 99.98% complete; 7.6% conflicts | met |
| `saturation.toml`, `script`, 5,700/s offered | 5,376 commits/s over 20 s; p99 commit latency 2.5 s | 5,000/s: met |
| the same at 2 and 3 times the load | 6,419 and 6,520 commits/s, with unresolved writes | |
| `strict_loopback.toml`, `strict` | 73 commits/s; 1.12 attempts; every writer committed | 400/s: **missed** |
| 3,000 bad-link writers at 4,000/s, beside 620/s on other volumes, `script`, 45 s | All 4,000/s after the start; commit latency 345 / 785 ms | |
| the same for 60 s, on `45454ca` and other VMs | All 4,000/s after the start; 355 / 714 ms | |

On `c24deff` and other VMs, `saturation.toml` gave 5,696/s with a p99 of 93 ms, and 8,093/s at twice the load. Whether the machines or the build
cause the difference was not separated. The 3,000 writers reached 1,442/s on `973d585` (six servers), 1,774/s on `08f2395` and 2,693/s on `c24deff`.
`results-scale-out.md` has them in a cluster of 48.

## workloads/hot.toml, scale 1, 300 device processes (`--devices-per-process 1`)
Targets: 99% of the writes acknowledged, bad-link p99 `commit_latency` at most 1.2 s, worst device at least 0.97.

| Mode and options | Layout | Acknowledged | Bad-link p50 / p99 | Worst device | Conflict rate | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `script` | apart | 99.72% | 338 / 545 ms | 0.981 | 0 | met |
| `script --cold-caches --object-storage-delay-ms 30` | together | 99.71% | 338 / 532 ms | 0.981 | 0 | met |
| `script --kill-primary-at-s 60`, with `integrity_check` | together | 99.77% | 335 / 1,374 ms | 0.982 | 0 | nothing lost or doubled; 1.1 s gap |
| `checked`, `benchmarks/workloads/hot_own_jobs.toml` | together | 99.78% | 373 / 530 ms | 0.983 | 0 | met |
| `checked`, full mix | together | 72.8% | 27 / 82 s | 0.319 | 21.3% | none |
| `strict`, full mix | together | 0.66% (2.6/s) | infinite | 0 | | none |

`checked` on own jobs had a p99 of 9.3 s while each write first fetched the pages that it missed; recording on the server
in the same exchange gave the figure above. On the full mix `checked` does not keep up: each conflict on a shared part
row also blocks the device's later writes, which must be run again, and the leader used 600 CPU seconds in 180 s.

## Saturation: benchmarks/workloads/saturation.toml, `script`, apart (target: 5,000 commits/s)
| Offered | Commits/s over 20 s | p99 `commit_latency` |
| --- | --- | --- |
| 5,700/s on average, three runs on one new cluster | 5,243; 4,648; 5,699 | 8.9 s; 8.5 s; 0.42 s |
| the same, after the three overload runs below | 4,373 | 15.9 s |
| the same, one run on an earlier build | 5,694 | 0.18 s |
| 1.5, 2 and 3 times that | 5,217; 5,283; 4,505 | 26 s; infinite; infinite |

The target is met in the median, and not in every run: the volume sustains 6,000/s, but some runs stall for seconds,
probably because the flush starved. The runs at 2 and 3 times the load ended with unresolved writes. Plain SQLite in memory does 43,000
to 79,000/s on these VMs, so that goal is **missed** by about ten times.

### With log deltas, the flush on its own threads, and waits without a permit
Build `c24deff`, three 8-core servers, one run each. It predates the fixes for resends and for outcome lookups.

| Offered | Commits/s | p99 `commit_latency` |
| --- | --- | --- |
| 6,000/s | 5,998, steady | 93 ms |
| 12,000/s | 8,292 | not recorded here |

## 3,000 writers at 4,000 commits/s, beside other volumes (`script`, bad link, 8-core servers)
| Build | Servers; other commits/s | Hot commits/s |
| --- | --- | --- |
| `973d585` | six; 2,600 | 3,700 for 5 s, then 600 to 2,200 |
| `08f2395`: no permit while waiting for the log | three; 620 | 1,774 |
| `c24deff` | three; 620 | over 4,000 for 15 s, then about 2,700 |

The target is **missed** in all three. In the last run, admission cut the volume to 48 permits while the leader still had idle CPU.
The permit floor, resends and outcome lookups were changed afterwards; these runs do not show their effect.

## Strict writers (`--mode strict`)
| Workload | Layout | Result | Target |
| --- | --- | --- | --- |
| `strict_100ms.toml` | together | 8.6 commits/s; 1.28 attempts; every writer committed | 8/s, 2 attempts, none starved: met |
| the same, another seed | apart | 8.0 commits/s; 1.30 attempts; a writer had no commit by the end | not starved, as far as the schedule shows: one writer's first write came at 92 s of 125, and a turn takes 37 s |
| `strict_loopback.toml` | apart | 68 commits/s; 1.13 attempts; every writer committed | 400/s: **missed** |
| the same, 30 writers | one busy 32-core machine | 84 commits/s | **missed** |
| `mixed_modes.toml --script-group script_writers` | together | script writers: 99.5% of 400/s, p99 458 ms at a 100 ms round trip | keep their rate: met |

## A hot volume's neighbors (`--shards 1`; target: p99 up by less than 25%)
`neighbors_alone.toml` and `neighbors.toml` alternately, three seeds, together. p99 `commit_latency`:

| Neighbors' link | Alone | Beside 400 commits/s | Target |
| --- | --- | --- | --- |
| Bad link | 688, 658, 645 ms | 664, 649, 603 ms | met |
| No delay | 8, 8, 20 ms | 9, 27, 22 ms | missed in one pair of three; the runs alone vary as much |

## workloads/queued.toml, scale 1, apart
Targets: p99 `wake_to_first_ack` at most 1.5 s in `script` and 2.5 s in `checked`; 99% of the wakes complete.

| Mode | p50 / p99 | Wakes complete | Conflict rate | Load VMs' CPU | Target |
| --- | --- | --- | --- | --- | --- |
| `script`, with `integrity_check` | 763 / 834 ms | 100% | 0 | 485 s | met |
| `checked` | 1,179 / 1,913 ms | 98.3% | 7.5% | 930 s | p99 met; completion **missed** |

In `checked`, three wakes in four have a real conflict, because devices share technicians and the backlog edits their
jobs. The wakes without one have a p99 of 1,507 ms.
