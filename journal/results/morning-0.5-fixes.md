# What the fixes at the limits cost in `morning.toml`

`benchmarks/measure.py workloads/morning.toml --scale 1`, on 32 idle cores. Three runs of each commit, alternately, without a warm-up.

| | e434b14e | 2ad88067 |
| --- | --- | --- |
| CPU time per commit, ms | 1.88, 1.68, 1.70 | 1.70, 1.77, 1.64 |
| p99 until the first acknowledgement, ms | 1,396, 1,368, 1,370 | 1,362, 1,370, 1,352 |
| p99 until completion, warm customers, ms | 2,418, 2,396, 2,406 | 3,128, 3,144, 3,132 |
| p99 until completion, warm devices of the largest database, ms | 3,483, 3,467, 3,482 | 5,610, 5,753, 5,631 |
| Violations, and unresolved writes | 0 | **2 in each run** |

## The later completion is the cost of K767

A write that lacks pages runs on the server, and its reply brings a hidden sync. The check of the next write replays it on the earlier snapshot, and so fetches those pages after all.
It made one request for each such write, and more for the checked one. It now sends the last 8 own writes and the checked one in one request.

These runs used a shortened copy of the workload at scale 0.02: 135 devices, 22 s and 814 writes, with 50 warm devices and 20 writers on the largest database. The machine was overloaded
by other work, but the link's round trip of 0.33 s dominates. A temporary log counted the requests. With so few wakes, their p99 is the maximum.

| Build | Checks that fetch | Their round trips | Commit p99, ms | Completion p99 on the largest database, ms | The same for customers, ms |
| --- | --- | --- | --- | --- | --- |
| One request for each miss | 45, 45, 45 | 98, 102, 97 | 2,433, 2,425, 2,430 | 3,586, 4,184, 4,174 | 2,441, 2,448, 2,434 |
| One request for each check (kept) | 44, 44, 44 | 47, 48, 48 | 1,128, 1,343, 1,269 | 2,688, 2,688, 2,707 | 2,404, 2,414, 2,430 |
| No fetch, which skips the check (one run) | 0 | 0 | 1,025 | 2,227 | 2,095 |

One round trip remains for about 5% of these writes, so the customers' p99 has not recovered. The full size was not run again. Two ways to remove it were not built:

- Skip the fetch if the write's pages are unchanged. The own write has changed them, and a page's version does not say who else has.
- Fetch beside each write that lacks pages. That adds a request and its pages to those writes, also where no check follows.

## The question for one further machine

The benchmark does not print its violations, and scale 0.02 shows none. Which two writes fail at scale 1, and why?

**The answer.** One machine of 32 cores ran all 40,000 devices on databases of a quarter of the size, once for each build.

| Build | Violations | Commit p99, ms |
| --- | --- | --- |
| 6621f9db | 7. Each was a `Conflict` from the device's check against its last read, which the simulator took for a failure | 1,494 |
| With K945, and a simulator that repeats such a write | 0 | 1,440 |

No write was lost or applied twice. The benchmark's own two violations were not seen, and it was not repeated.
