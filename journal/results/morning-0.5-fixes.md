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

One round trip remains for about 5% of these writes, so the customers' p99 has not recovered. [The full size](#the-full-size-after-these-changes) ran later. Two ways to remove it were not built:

- Skip the fetch if the write's pages are unchanged. The own write has changed them, and a page's version does not say who else has.
- Fetch beside each write that lacks pages. That adds a request and its pages to those writes, also where no check follows.

## The question for one further machine

The benchmark does not print its violations, and scale 0.02 shows none. Which two writes fail at scale 1, and why?

**The answer.** One machine of 32 cores ran all 40,000 devices on databases of a quarter of the size, once for each build.

| Build | Violations | Commit p99, ms |
| --- | --- | --- |
| 6621f9db | 7. Each was a `Conflict` from the device's check against its last read, which the simulator took for a failure | 1,494 |
| With K945, and a simulator that repeats such a write | 0 | 1,440 |

No write was lost or applied twice. The benchmark's own two violations were not seen.

## The full size after these changes

`benchmarks/measure.py workloads/morning.toml --scale 1 --scratch-dir /dev/shm/s --cache-dir /dev/shm/c` ran on one idle 32-core AMD EPYC VM. Three runs of each commit, alternately, without a warm-up.
The 38 commits between them include the single request for each check, and K945. The fixes after 95c9f377 were not measured.

| | 0f8e3701 | 95c9f377 |
| --- | --- | --- |
| CPU time per commit, ms | 1.709, 1.635, 1.645 | **1.747, 1.870, 1.779** |
| p99 until the first acknowledgement, all wakes, ms | 1,362, 1,374, 1,460 | 1,367, 1,440, 1,408 |
| The same, `customers_warm` | 1,248, 1,247, 1,359 | 1,252, 1,331, 1,301 |
| The same, `customers_cold` | 1,350, 1,344, 1,430 | 1,361, 1,531, 1,422 |
| The same, `largest_warm` | 2,080, 2,003, 2,059 | 2,085, 2,073, 2,052 |
| The same, `largest_cold` | 2,293, 2,343, 2,356 | 2,314, 2,652, 2,433 |
| The same, `largest_writers` | 4,144, 4,126, 4,148 | 4,236, 4,163, 4,188 |
| p99 until completion, `customers_warm`, ms | 3,140, 3,118, 3,266 | 2,748, 2,833, 2,776 |
| The same, `customers_cold` | 3,621, 3,662, 3,749 | 3,055, 3,164, 3,119 |
| The same, `largest_warm` | 5,637, 5,616, 5,719 | 3,805, 3,937, 3,897 |
| The same, `largest_cold` | 5,882, 5,099, 5,708 | 3,529, 3,977, 3,635 |
| The same, `largest_writers` | 452, 449, 454 | 455, 478, 466 |
| Wait for the host's CPUs during the whole command, s | 10, 19, 55 | 37, 281, 57 |

All six runs completed 100.00% of the wakes at 2,383 commits a second, without a violation or an unresolved write. The simulator's p99 scheduling lag was at most 3 ms.

- **Completion is earlier.** The median p99 of warm wakes fell by 12% for the customers and by 31% on the largest database. It remains 15% and 12% above that of e434b14e,
  which precedes K767 and ran on another VM.
- **The server's CPU time per commit is 8% higher** at the median, and each run of 95c9f377 exceeds each run of 0f8e3701. Its runs also waited longer for the host, which
  [coincided with higher CPU times](morning-fixes-0.5.md) before. The third pair waited equally long and still differs by 8%, so the host is unlikely to explain all of it. No profile was taken, and the cause is unknown.
- The median p99 of all wakes until the first acknowledgement, 1,408 ms, lies within the range of 0f8e3701. That of `largest_writers` is 1% higher and that of `largest_cold` 4%, both above the range.
