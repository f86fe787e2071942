# Cold servers

## Problem
`morning.toml` completed 100% of its wakes in the servers' second run, and 90.7% just after a restart. Nobody had profiled that.

That earlier run was not really cold: the load tool warms its devices through the servers for two minutes. Nor is a "warm" run
really warm, because the tool then runs `gc` on every volume, which replaces the cached objects.

## Method
Three 4-core VMs with a node and a store each, the databases of `morning.toml` at scale 1, `checked`, the bad link. The load is
65% of the morning's rate for 30 s: 12,868 wakes and 200 writers, about 1,900 commits/s. In a *cold* run, every process is restarted
15 s before the load, and the kernel's page cache is dropped. Each row is one run. Counts are per machine, for the 30 s.

One VM lost up to 1.4 cores to its host in some runs. The volumes had between 2.5 and 7 layers, depending on the time since the import.

## What the trace showed
- A cold node made 27,000 to 41,000 gets for 4,300 wakes, and fetched 1.3 to 2.1 GB. That is about 400 KB for a wake that reads 35
  pages of 1.7 KB. The blocks of 32 KiB filled the cache within 25 s.
- The store read 3.6 to 4.6 GB from its disk. The kernel's read-ahead window on these VMs is 8 MiB.
- The store used 0.3 to 0.4 cores, about 0.3 ms for each get, mostly in the kernel. Each miss also interrupts its SQL, which runs again.
- The first touch of fresh memory is slow in these VMs. It was 40% of the flush thread's time.
- The p99 stayed near 2 s until second 15. Then leaders moved off the slow VM, to nodes that had none of their pages, and wakes failed.
  The later rows have `balance_load = false`, so **the first row differs from them in that too**.

## Steps
| Build | Wakes complete | p99, s | Gets | Fetched, MB | Disk reads, MB | Store, cores | Machine, cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 90.5% | infinite | 27,000-41,000 | 1,300-2,090 | 3,640-4,560 | 0.3-0.8 | 2.1-3.5 |
| Page tables, 8 KiB blocks, no read-ahead on gets | 100% | 2.43 | 34,000-50,000 | 530-900 | 2,290-2,510 | 0.2-0.4 | 1.4-3.3 |
| No read-ahead on headers either; cheaper apply | 100% | 2.08 | 39,000-50,000 | 650-880 | 660-1,100 | 0.1-0.5 | 1.6-3.2 |
| Reads of the local store's files; streamed flush | 100% | 2.12 | 11,000-15,000 | 150-200 | 460-550 | below 0.05 | 1.5-2.2 |

The CPU columns are the range over the machines and over periods of 5 s. The last two builds also have changes to the device, the
transport and the node, so only the counts and the store's CPU are the effect of these steps alone.

- **Smaller blocks** were expected to double the gets. They hardly added any, since the neighbours of a page are rarely read.
- **Turning read-ahead off for gets halved only a part.** The store reads every object's header when it starts. That read left a marker
  in the page cache, from which a later read continued the read-ahead, although its own file had the advice `RANDOM`.
- **Answering a get on the connection's thread**, if the page cache has the bytes, was not measured alone. It remains for nodes whose
  store is on another machine.

The whole `morning.toml` at scale 1, cold in the same way and with leader balancing, then completed 100% of its wakes with a p99 of
2.10 s. The nodes used 1.97 ms of CPU per commit and the machines 2.73 ms. That is one run, with all other changes of that day.

**The build `ca6dc4a` did not repeat that.** The same cold run completed 93.9% of its wakes, so its p99 is infinite. The cause is not
isolated, since four things differed:

- One VM lost 0.6 cores to its host, against 0.2.
- Leaders moved from 8, 8, 8 to 12, 6, 6, and one node refused 12,000 connections.
- A volume had 9.1 layers, against 3.1.
- The limits for a slow disk (below) were new. Each node made 59,000 to 70,000 gets, against 34,000 to 45,000, and the stores served 120 to
  280 MB, against 2 to 6 MB. So reads were diverted from the local files, although no disk was limited. Test these limits first.

A second cold run gave no figure: the scheduled restart hit the end of the load tool's preparation, which then failed.

`peak.toml` for 120 s on `ca6dc4a`, not cold, completed 100% of its wakes with a p99 of 1.04 s and 1.50 ms of node CPU per commit, in one run.

## Reading the store's files
On three machines, every node has a store beside it with every object. The store reports its directory's path, device and inode.
A node that finds the same directory reads the files itself, as HDFS clients do.

A blob that is in the kernel's page cache takes one `preadv2(RWF_NOWAIT)`, inside the SQL that needs it. It does not enter the block
cache, so it touches no fresh memory. Any other read takes one blocking thread. Every failure falls back to the request.

`RWF_NOWAIT` still queues the disk read, and can block when that queue is full. So at most 48 such misses may be unanswered, and a read
that takes more than 200 ms stops local reads for ten times its duration.

One cold run at 65% load limited one machine's disk to 20 operations/s from 4 s before the load. It completed 100% of its wakes, with a p99
of 3.12 s. The wakes of the first 5 s had 2.6 to 4.4 s, while 7 of that node's 8 leaderships left it. Every later second had 1.6 to 2.0 s.

| Option | Verdict |
| --- | --- |
| Several ranges in one get | Not built. It saves thread switches only for the one batch of a wake's held pages. |
| Caching single chains | Not built. The kernel's page cache does that for a local store, with 12 GB in place of 1 GB. |
| Mapping the files | Not built. A page fault would block a request thread without any bound. |

## Refilling the cache
A node saves the names of its cached blocks, and fetches them again after a start. **The first version made the morning worse**: with a
head start of 18 s it had fetched a third of the list, went on beside the wakes, and the p99 was 3.02 s against 2.43 s. The list was also
of little use, since `gc` had just filled the cache with whole volumes. The refill now pauses while requests look up more than 1,000
pages a second.

It stays for S3, where a miss costs 30 ms. Its gain there was not measured: a test shows only that the same reads then need no request.
Keeping the blocks' content on disk would refill faster, but costs a write for each block, and a restored disk could supply stale bytes.

## A new leader
Followers read the leader's 1,024 hottest pages of each shard every 30 s (`storage-cpu.md`). The page tables now count those reads.
For all other pages, a new leader on three machines has the local store's files.

## What it costs elsewhere
One 8-core VM with a local cluster of three nodes and three stores, and a database of 684 MB. Release 0.1.0 and commit `4193f18` ran
alternately, three times each. Before each cold step, all processes restart with no cache, and the kernel's page cache is dropped.

| | 0.1.0 | Now |
| --- | --- | --- |
| Import, s | 2.12, 2.07, 2.17 | 1.93, 2.05, 2.12 |
| Stored by one store, MB | 279 | 279 |
| Cold export, s | 2.11, 2.33, 2.30 | 2.10, 2.19, 1.82 |
| Cold SQL scan by a new device, s | 2.88, 2.94, 3.15 | 3.29, 3.20, 3.09 |
| Peak memory of the exporting node, MB | 399, 396, 396 | 473, 468, 458 |
| The same, summed over all six processes | 670, 663, 697 | 633, 630, 619 |
| One `checked` writer at 10 commits/s on loopback, p50 of a commit, ms | 5.8, 5.6, 5.6 | 5.2, 4.8, 5.3 |
| The same, p99 of about 120 commits, ms | 9.0, 8.0, 7.3 | 9.3, 8.6, 9.3 |

The SQL scan takes 7% longer on average. The node's memory rose by 17% and the stores' fell by more, probably because the read buffers
moved from the store to the node.

Release 0.4.0 replaces the refill by a [persistent disk cache](persistent-cache.md).
