# The promise check with SQL, demotion, S3 and the bindings

The checker wrote none of the product. It covers what `results-promise-check.md` left out. Everything ran on `ca6dc4a`, unless another commit is named.

## What was checked

| Promise | Evidence |
| --- | --- |
| P1, P2 | Each commit belongs to one write, and follows the hash chain. A replayed first flight commits nothing twice (simulation only) |
| P3 | Fetched pages, pages that a replica serves, and SQL results, including early rows, against plain SQLite on the same snapshot |
| P4, P5, P6 | The history: order of snapshots, errors under faults, and reads under a lease. A replayed first flight changes no lease (simulation only) |
| P7 | Each queued write is applied once or reported, across crashes, restores and clones |
| P8 | Read tokens, listings and resolutions: each overwritten value of another device was shown |
| P9 | Each `checked` commit equals its local run, and each offline read includes the device's writes |

## Separate machines
Three 2-core servers had 8 shards, retention 3 s, a flush every second, and 8 MB of memory cache. One 8-core machine ran three loads at once:
- `lazypage-sql-checker` with 12 volumes and replicas on disk.
- `lazypage-stress` with 2 volumes.
- Twelve processes that were killed at random. They made transfers through the Python API, the DB-API and the SQLite extension, and checked the sum
  and that each acknowledged transfer exists once. That script and the S3 mock are not in the repository.

| Run | Servers | Load | Faults | Demotion log lines | Commits: SQL, stress, bindings | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Development, `lazypage store` | 150 s | Power loss of one, of all, and of a second during a demotion; 2 partitions; a pause | 35 | 11,068; 22,963; 1,980 | One wrong answer (A) |
| 2 | Release, S3 mock | 140 s | Power loss of all. By the checker's mistake, two servers then stayed down for 135 s | 0 | 10,776; 14,141; 1,744 | No violation |
| 3 | Release, S3 mock | 190 s | Power loss of one for about 40 s. All packets from another were lost for 5 minutes | 18 | 13,841; 21,018; 2,058 | No violation |

The mock answers 2% of requests with 503, and loses 1% of its replies. No acknowledged commit was lost, and no server panicked. The runs compared 20,405
query results. The SQL audit covered 29,702 commits, or 83%; it misses snapshots that expire before it reads them.

## Seeds
Development build, with demotion enabled in every seed.

| Workload | Seeds | Commits | Demotions | Halted, as the fault model allows | Failed |
| --- | --- | --- | --- | --- | --- |
| `pages` | 7,700 | 1,917,058 | 18,381 | 833 | 0 |
| `sql` | 4,620 | 581,535 | 13,168 | 172 | 7 |

A halted seed skips the final checks.

## Findings

| | Promise | Fault | `sql` seeds | State |
| --- | --- | --- | --- | --- |
| A | P8 | Keep-theirs committed the value of a view's trigger, if the write then assigned the same cell | 780 | Fixed in `0648de7` |
| B | P9 | A replayed upsert assumed that its key was new if the index page was missing, so a read showed two rows with one key | 1048; the same symptom in 1326 and 4655 | Fixed in `65ea31c` |
| C | P9 | A write was queued unrecorded, and reads then showed it after an earlier write. That one failed, and the server recorded the later one without it. It committed a row that the device had not shown | 2346 | Fixed in `980bc72` |
| D | P8 | One write cascades to another device's row, which a later write of the same conflict deletes. The listing says that they deleted it, and shows no values. The later write had seen the row | 3830 | Fixed in `7586022` |

Seed 4618 was the checker's fault: it believed a refusal that only a crashed process had received.

A change to the code changes what a seed does, so a failed seed that passes later proves little. Each fix needs its own test.

With the fixes of A and B (`a1ac84a`), 960 new `sql` seeds had 123,025 commits and no failure. With all four (`8df905c` and the patch that became
`980bc72`), 512 more had none. At the earlier rate, only about two failures were expected in both, so more rare faults in conflicts and own writes are likely.

## Reading the changes
The changes since `720551e` to the device, the node and the first flight were read for ways to break P1 to P9, and the changed tests for lost strictness. That reading
found none, and was wrong: a later review found five weakened tests, of which `exact-workloads.md` has the SQL checker's. One gap was found: a conflict was not listed if its write renamed the assigned column (`ca6dc4a`).

## Not covered
- Real S3, the browser and the mobile bindings. The clients' machine had no power loss; only the simulation drops a device's unsynced writes.
- Wiped disks, drains and membership changes on real machines. The simulation has wiped disks and membership changes.
- The fixes above did not run on separate machines.
- The history's events hold no rows, so runs of `lazypage-sim` do not check SQL results.
