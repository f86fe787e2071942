# One hour with small caches

## Problem
The target asks that the p99, the CPU time per commit and the memory of the last ten minutes of an hour are within 10% of the second ten.
Earlier long runs had a schema of 7 tables, no migration, and caches that held the data.

## Method
`benchmarks/ageing.py`, one run of commit `8f9a9350`. Three nodes and three stores shared four cores, and 10,001 devices had four others.
801 databases had 2.35 GB at the start. Each node had 100 MB of memory cache and 100 MB of disk cache, and object storage had a delay of 30 ms.
Each warm device woke 18 times, which is about a working day. Every database was migrated during minutes 25 to 35. The run skipped `integrity_check`.

The host's other cores and its disk were busy with other work. The probe, a fixed query on the servers' cores, shows the speed of those cores.

| Interval | 1 | 2 | 3 | 4 | 5 | 6 | Last / second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Commits/s | 194 | 194 | 194 | 194 | 194 | 194 | 1.00 |
| p50 to first_ack, ms | 1,109 | 985 | 975 | 999 | 986 | 999 | 1.01 |
| p99 to first_ack, ms | 1,919 | 2,538 | 1,680 | 1,751 | 1,762 | 1,886 | 0.74 |
| p50 to complete, ms | 2,193 | 2,064 | 2,000 | 2,030 | 2,001 | 2,034 | 0.99 |
| p99 to complete, ms | 4,132 | 5,607 | 3,425 | 3,582 | 3,641 | 3,908 | 0.70 |
| CPU per commit, ms | 9.76 | 11.70 | 12.90 | 13.23 | 13.57 | 14.42 | 1.23 |
| Nodes' CPU per commit, ms | 7.44 | 9.15 | 10.11 | 10.37 | 10.84 | 11.53 | 1.26 |
| Scripts per commit | 7.36 | 8.84 | 8.93 | 9.15 | 9.32 | 9.53 | 1.08 |
| Page lookups per commit | 59.48 | 71.05 | 78.60 | 85.57 | 93.17 | 101 | 1.42 |
| Probed layers per commit | 113 | 178 | 179 | 226 | 243 | 271 | 1.52 |
| Pages sent per commit | 11.32 | 13.65 | 13.70 | 13.48 | 13.45 | 13.41 | 0.98 |
| Gets per commit | 2.36 | 4.90 | 5.68 | 6.77 | 7.67 | 8.68 | 1.77 |
| Flushed bytes per commit | 5,513 | 6,374 | 6,841 | 7,134 | 7,231 | 7,310 | 1.15 |
| Compacted bytes per commit | 2,112 | 3,819 | 6,549 | 7,665 | 8,031 | 10,200 | 2.67 |
| Checkpoint bytes per commit | 522 | 602 | 607 | 629 | 636 | 651 | 1.08 |
| Bytes between nodes per commit | 6,981 | 7,299 | 7,713 | 8,070 | 7,818 | 7,830 | 1.07 |
| PSS, MB | 4,315 | 7,568 | 9,751 | 11,406 | 12,788 | 13,446 | 1.78 |
| PSS of nodes, MB | 3,068 | 5,847 | 7,796 | 8,991 | 10,212 | 10,779 | 1.84 |
| PSS of SQL workers, MB | 815 | 1,231 | 1,431 | 1,862 | 1,991 | 2,044 | 1.66 |
| Memory caches, MB | 292 | 294 | 293 | 293 | 293 | 293 | 1.00 |
| Disk caches, MB | 289 | 290 | 289 | 290 | 290 | 290 | 1.00 |
| Stored, MB | 3,420 | 5,194 | 6,198 | 6,786 | 7,412 | 8,010 | 1.54 |
| CPU probe, ms | 75.68 | 69.61 | 72.56 | 73.62 | 68.18 | 73.43 | 1.05 |

There were 699,000 commits, no violation and no unresolved write, and 99.99% of the wakes completed. No migration failed. Their median was 0.24 s, and the longest took 1.24 s.

**The p99 of the second interval is no baseline.** Other programs saturated the disk then, and a commit took 55 ms against 4 to 5 ms later.
Against the third interval, the last one's p99s are 12% and 14% higher. The medians did not change.

## Memory
The nodes grew by 350 MB a minute at first, with full caches.

| Guess | Finding |
| --- | --- |
| Slices that keep a fetched buffer allocated | No. The cache copies each block |
| Leases, tails or connections | No. Their counts were level |
| A leak | No. A scan of mimalloc's page headers found 258 MB in use in a node of 3,860 MB |

The rest was in pages that belonged to 288 threads. Reads of the disk cache each took a blocking thread, without a limit. Tokio wakes its idle blocking threads in turn,
so none of them reached its idle timeout. Each also ran reads of the local store's files, and allocated their buffers, which other threads freed.
mimalloc keeps a page of 4 MiB for each thread and each of 11 size classes from 80 to 512 KiB. So each burst of reads added threads, and each thread grew to over 10 MB.

| Option | Verdict |
| --- | --- |
| At most 16 concurrent reads of the disk cache, and the calling thread allocates a local read's buffer | Chosen. They were measured together |
| A short idle timeout for blocking threads | Not built. The number of threads would be the timeout times the rate of reads, which is as large on a busy node |
| `mi_collect` after each blocking task | Not built. The libraries would depend on the executable's allocator |

At scale 0.02, both builds ran side by side. After 150 s their nodes had 1,643 and 977 MB.

**That fix is partial, and the short run hid it.** Commit `b893e608` has it, and also [huge pages](huge-pages.md). It repeated the first 15 minutes of the hour:

| PSS of the three nodes at minute | 5 | 10 | 15 |
| --- | --- | --- | --- |
| `8f9a9350`, MB | 3,264 | 4,679 | 5,912 |
| `b893e608`, MB | 2,958 | 4,096 | 5,029 |

At minute 16 the nodes had 102, 148 and 185 threads. The wrong guess was that a limit on concurrent reads limits the threads. Tokio starts one whenever none is idle,
and the probable cause is that a thread which has delivered its result is not yet idle. The limit belongs on the pool: `max_blocking_threads`, or a fixed pool for file reads.
The share of huge pages in this growth was not measured.

The SQL workers grow until `inline_sql_memory_bytes`, which is 3,200 MB for three nodes. A migration adds a catalog for each database, and the old one stays until that limit.

## CPU time
It follows the gets, at about 0.7 ms for each. The scripts, the pages sent and the number of layers per volume (7.4 to 8.2) were nearly level after ten minutes.
But one copy of the stored data grew from 0.8 to 2.8 GB while the caches stayed the same, and compaction rewrote more. This is [K481](../bugs/bug-k481-small-caches-raise-cpu.md).

A get fetched 150 KB on average, so the last interval fetched 1.3 MB for each commit. A miss fetches 128 KiB around a page of about 1.3 KB, and a layer of up to 1 MiB whole.
That suits an empty cache. In a full one, those bytes evict blocks that are in use.

**Not built:** while both tiers are full, fetch only the missing block, and do not let compaction fill the cache. A long-running node's caches are always full, though, so the first wake of a cold
database would then need more round trips. Both designs need a run with databases that become idle and active again, which this workload lacks.

## Cost
The target has 600 million commits and 150 million wakes a month. That is a mean of 231 commits/s, near this run's 194, so its counts per commit are used as they are.

| Count | Measured | In the target |
| --- | --- | --- |
| Stored for each byte of pages | 0.33, on generated text | 2 TB are 0.66 TB. The price assumes no compression |
| Growth of storage in the last 30 minutes | 1.6 KB per commit | At most 1.4 TB, if all of it stays for the 45 days of the outcome records |
| Puts and listings, with 24 shards | 0.028 per commit | 17 million |
| Gets, in the last interval | 8.7 per commit | 5,200 million |
| Bytes between nodes | 7.8 KB per commit | 4.7 TB between zones |
| Flushed, compacted and checkpoint bytes | 18.2 KB per commit | At most 10.9 TB to the backup's region |
| Bytes to devices | 49.8 KB per wake, with cold devices and continuous writers; 25 KB for a warm device | 7.5 TB |

[Performance](../results/results-0.4.md#age-size-and-cost) has the prices. No run had 2 TB. This run's databases are 30 times smaller than the target's mean, so they have fewer b-tree levels.
