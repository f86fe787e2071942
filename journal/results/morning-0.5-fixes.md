# What the fixes at the limits cost in `morning.toml`

`benchmarks/measure.py workloads/morning.toml --scale 1`, on 32 idle cores. Three runs of each commit, alternately, without a warm-up.

| | e434b14e | 2ad88067 |
| --- | --- | --- |
| CPU time per commit, ms | 1.88, 1.68, 1.70 | 1.70, 1.77, 1.64 |
| p99 until the first acknowledgement, ms | 1,396, 1,368, 1,370 | 1,362, 1,370, 1,352 |
| p99 until completion, warm customers, ms | 2,418, 2,396, 2,406 | 3,128, 3,144, 3,132 |
| p99 until completion, warm devices of the largest database, ms | 3,483, 3,467, 3,482 | 5,610, 5,753, 5,631 |
| Violations, and unresolved writes | 0 | **2 in each run** |

The later completion is probably the cost of K767: a write after a hidden sync fetches its pages at the earlier snapshot before it is sent. That was not isolated.

## The question for one further machine

The benchmark does not print its violations, and scale 0.02 shows none. Which two writes fail at scale 1, and why?

**The answer.** One machine of 32 cores ran all 40,000 devices on databases of a quarter of the size, once for each build.

| Build | Violations | Commit p99, ms |
| --- | --- | --- |
| 6621f9db | 7. Each was a `Conflict` from the device's check against its last read, which the simulator took for a failure | 1,494 |
| With K945, and a simulator that repeats such a write | 0 | 1,440 |

No write was lost or applied twice. The benchmark's own two violations were not seen, and it was not repeated.
