# A job waits for its volume's worker

## Problem
On six 8-core machines, `national.toml` at scale 1 took 6.1 to 7.0 ms per commit, and 43% of that was in SQL workers. That is at least 2.6 ms,
against 1.1 ms at scale 0.1. A node had 2,100 active volumes. Its ten workers keep 50 MB each, or about 1,850 catalogs together.

So each catalog fits about once. But a job whose home worker was busy went to the first idle one. That worker read the schema, compiled the statements,
and dropped the catalog of one of its own volumes, whose next job did the same. At a small scale each worker has room for most volumes, so this did not show.
The cluster's executable had no symbols, so this cause was first inferred from the code.

## Design
| The home worker | Before | Now |
| --- | --- | --- |
| Is busy, and has free memory | Another worker | The same. Volumes with equal schemas, as in `morning.toml`, never fill a worker |
| Is full, and runs a job of the same volume | Another worker | The same. Such a volume is busy enough to stay in several workers |
| Is full, and runs a job of another volume | Another worker | The thread waits up to 2 ms. Then the volume gets a new home |
| Is full, and reserved for a busy volume's writes | Another worker, each time | The volume gets a new home |

## What it gains
The load is the wake of `national.toml` on one node with four cores: 1,000 small volumes, 2,800 devices in 24 s, and `inline_sql_memory_bytes` of 512 MiB. So each
worker has the memory that it has on eight cores. The variants ran side by side on an idle AMD EPYC VM, with a temporary switch, and with huge pages.

| Round | Before, ms per commit | After | Of that, workers | p99 of a wake, ms |
| --- | --- | --- | --- | --- |
| 1 | 3.019 | 2.897 | 1.249 to 1.106 | 1,447 to 1,432 |
| 2 | 3.456 | 3.171 | 1.540 to 1.271 | 1,452 to 1,453 |

That is 4 and 8% of the servers' time, and 11 and 17% of the workers'. Both variants load each volume at least once in so short a run.

## What remains
- **The target still misses.** With this change, one run at scale 1 on other machines took 6.27 ms per commit. Workers had 31% of the busy time instead of 43%.
  But nodes refused wakes while about two of their eight cores were idle. The cause is not known, and this wait may be part of it, since it blocks a thread of the runtime.
  An asynchronous wait would not. No run at that scale has compared the two policies.
- The jobs of a busy volume also wait while its home runs another volume's job, although other workers have its catalog. That blocks several threads for up to 2 ms.
- At scale 1, a worker asks the node for 9 pages per commit, against 1.3 at scale 0.1. The page tables have 3/16 of `memory_cache_bytes`, or about 85,000 pages,
  and get about 16,000 pages a second (estimated). So a volume's schema pages leave them between two of its wakes. A larger share for the tables, at the cost of the blocks, was not tried.
  With a store on the same machine, the kernel caches many of those blocks too.
- ANALYZE gives most volumes their own copy of each statement ([shared-schemas](shared-schemas.md#what-remains)).

## Second round
This replaces the design above.

In a full-size profile of commit `3842cda2`, loading catalogs took 4.7% of the servers' CPU time, compiling 5.3% and evicting 1.2%. The code shows three causes.

- A load takes about 2 ms (estimated), as long as the timeout. So the jobs that waited behind one load moved their volumes, and loaded those.
- Overlapping jobs of one volume went to the first idle worker, although one wake has such jobs.
- Jobs waited only for a *full* worker. With more memory, each volume is therefore loaded in several workers, until those are full too.

Each release also woke every waiting thread.

| The home worker | Now |
| --- | --- |
| Has a heap of at most 32 MiB, whatever its budget | A job takes another idle worker, as before. That is the case of `morning.toml` |
| Has a larger heap, and is busy | The job waits for that slot alone. The volume's waiting time accumulates, and decays by 4 ms a second |
| The volume has waited for 4 ms | It also uses the next worker after its home, and so on. It loses one such worker every 10 s. Its home stays |
| Is reserved | The next worker takes its place |

The further workers are always the same ones, so a volume that needs one again is likely to find its catalog there.
The threshold is the rule of ski rental: a volume waits for about as long as a load with its statements would take.

The load is that of [worker-batches](worker-batches.md#batches), with `inline_sql_memory_bytes` of 600 MB. Every volume had been used before. Each column is one run.

| Percent of the samples | Before | After |
| --- | --- | --- |
| Compiling | 7.2 | 3.4 |
| Loading catalogs | 3.4 | 1.9 |
| Evicting | 1.2 | 0.5 |
| SQLite's instructions, for comparison | 14.1 | 14.5 |
| Workers' CPU time per commit, µs | 1,039 | 876 |

The machine was overloaded, with load averages of 157 and 309. The runs reached 454 and 242 commits/s, so the totals of 2.51 and 2.65 ms per commit are not comparable.
A descheduled worker makes its volumes wait and spread, which probably causes most of the remaining loads.

**Costs.** A job can wait 4 ms instead of 2, and that still blocks its thread. An asynchronous wait was not built, since the serial path of a volume does not yield.
