# Processor time of reads, deltas and summaries

## Problem
A profile of release 0.1.0 counted 81 compressions, 130 decompressions and 415 layer probes for four `checked` commits. A
page in the tail was rebuilt from its deltas and compressed, and its reader decompressed it at once. A page in a layer was
decompressed for every read, after a probe of each newer layer.

## Method
`lazypage-storage-benchmark cpu --minutes 3` replays the busiest of 24 shards of `peak.toml`: about 89,600 commits with the
pages that SQLite wrote. It makes a node's calls, without SQL or a network. Each commit reads its written pages and 10 more,
and every fourth commit of a device is followed by a sync. The release builds ran side by side, three times, on a development
machine whose cores were all busy. The figures are µs of thread time per commit, as the range of the three runs.

| Each on top of the last | Reads | Encoding | Syncs | Background | Layers probed |
| --- | --- | --- | --- | --- | --- |
| Release 0.1.0 | 252-263 | 31-34 | 243-254 | 377-458 | 50.2 |
| Byte-range deltas | 260-273 | 16-17 | 254-265 | 409-442 | 50.0 |
| Cache of raw pages and of versions | 91-96 | 17 | 196-207 | 334-399 | 5.3 |
| Tail indexed by page, summary from one array | 83-91 | 16-18 | 43-46 | 304-377 | 5.3 |

"Background" is Raft and apply on three replicas, flushes, compaction and the simulated timers. Its noise is as large as its
changes. The page cache and the version cache share a code path and were not measured apart.

## Byte-range deltas
zstd indexes the whole base for every delta. The new encoder compares 32 bytes at a time and writes four kinds of step: keep,
literal, zeros and copy. Zeros matter because a layer stores deltas backwards, from a page with a cell to one without it.
Copies matter because an insert shifts a page's cell pointers. The base is indexed only once a literal reaches 12 bytes. Above
an eighth of a page, zstd takes over.

Plain ranges had made log commands a third larger in an earlier experiment. With zeros and copies, the log takes 539 B of pages
per commit where zstd took 574, a flush 1,656 B against 1,710, and a sync 397 B against 392. Half of the remaining encoding time
is probably the one version in 32 that is logged whole; that was not measured.

## Caches
| Option | Verdict |
| --- | --- |
| A map of head versions in the replicated state, updated by apply | Not built. It costs every follower, needs its own eviction, and must be cleared by staged commits. |
| Keep the rebuilt page in the tail, as before, but uncompressed | Not built. Memory would follow the tail and not a budget, and pages in layers would gain nothing. |
| One cache by (volume, page, version), and one of the LSN span in which a page has a version | Chosen. Each entry is a fact about history, so nothing invalidates it. After a flush, a read probes only the new layers. |

A later profile of a whole node gave cache lookups 4.2% of its time, so the two caches became one: the entry of a page's newest
version holds both the span and the page. A sync now also tests a layer's page filter in the manifest before it looks up the
version of a held page. The gain of these two changes was not measured.

The page cache takes 3/16 of `memory_cache_bytes`, mostly from the blocks. Object reads rose from 146 to 173 per 1,000 commits
in the benchmark, whose cache is just too small for its pages. Those misses are most of the remaining read time, by estimate.

The first version of the benchmark read 12 uniformly random pages for each device. It made 11.6 object reads per commit, since
each page brings a block of 32 KiB, where a cluster makes 0.011. It measured nothing but misses, and was changed.

## The tail
This was not on the list, and gained as much as the caches. A summary on the hot volume followed three pointers for each commit
in its range, and inserted most pages into the bitmap many times. It now scans one array, in which each version knows the LSN of
its successor, so each page is taken once.

## Compaction on a busy node
Many volumes reach a merge after the same flush. While the processors are at least 70% busy, low-priority compaction gets 400
slices a second on the whole node, an estimated fifth of a core. A volume with more than 24 layers is exempt, so the bound on
layers holds. A lower thread priority was rejected: a preempted thread would hold cache and state locks that requests need.

## Warm followers
Every 30 s the leader logs up to 1,024 pages that it reads about once a second or more, and the followers read them. Prefetching
each flush instead would load the written pages, but not the interior pages that every statement reads. Prefetching at the
election would add that work just when the cluster has lost a node.

## Layers per read
A cached version needs no probe. A first read still probes the layers, whose number grew with the logarithm of the history. A
model of the tier rule alone gave the figures below: equal flushes on a base of 100 flushes, without garbage merges. Each cell is
the mean layer count since the previous column, and the write amplification so far. A flush is 30 s.

| Rule when there are too many layers | 30 minutes | 105 minutes | 6 hours | 1 day | 7 days |
| --- | --- | --- | --- | --- | --- |
| Above 24, the 8 cheapest neighbours (0.1.0) | 6.7, 2.6 | 9.3, 2.8 | 10.6, 3.5 | 11.9, 4.2 | 14.4, 5.3 |
| Above 12, the same | 7.5, 2.3 | 9.0, 12.1 | 9.0, 48 | 9.0, 202 | 9.0, 1,437 |
| **Above 12, the run whose total is the highest multiple of its largest layer** | 6.7, 2.7 | 8.6, 3.7 | 8.7, 4.5 | 9.0, 5.2 | 9.6, 6.7 |
| Above 10, the same | 6.3, 2.6 | 7.4, 3.5 | 7.6, 4.2 | 8.0, 5.3 | 8.2, 7.5 |
| Above 8, the same | 5.6, 2.8 | 6.3, 4.9 | 6.2, 5.3 | 6.6, 7.0 | 6.8, 9.9 |

Lowering the old limit was the obvious change, and is quadratic: the cheapest neighbours keep including one growing layer. The
chosen rule costs about a quarter more writes after the first hour. The soak benchmark has not been repeated with it.

## Requested collection
`lazypage gc` on all 6,000 volumes of `morning.toml`, once their snapshots had expired, filled the stores' 7 GB of free disk. It
rewrote every base below 64 MiB for any garbage, and judged a larger base by the sum of the pages that each newer layer
overwrote, although those are often the same pages. It now spares bases from 4 MiB, and merges the newer layers before it judges
the base. Small volumes, of which 40 commits overwrite more than 5%, are still rewritten. The run was not repeated.

## Page tables
A profile of a node at 1,000 commits/s gave page reads 11% of its time. On those VMs a cache and TLB miss takes 300 to 550 ns, and a hit
in the node-wide cache made four dependent ones, after a state lock and a clone of the manifest.

The map of head versions that was rejected above is now built, but outside the replicated state. A volume gets its table at its first
read, so a follower pays one test per commit. The spans of LSNs are gone: an applied commit replaces its pages in the table. The leader
hands over the pages that it has built, and they become visible only when the commit with that hash is applied.

An evicted slot raises the table's `start_lsn` to its version. Raising it to the head was simpler, but a hot volume's readers are always
a few commits behind, and could then never insert a page.

The table was not measured alone. In one profile each at 1,900 commits/s, the lookups in node-wide caches fell from 1.6% of the product's
samples to 0.8%.

## Apply, flush and the planner
| Change | Evidence |
| --- | --- |
| A tail's index is built by its first read. Deltas are slices of the command. Volumes are in a hash map | `mi_free` and `memcmp` were 33% of the Raft thread in one profile and 6% in another; afterwards 2%. The thread as a whole did not get cheaper beyond the noise: 0.11 to 0.14 cores before, 0.13 to 0.16 after |
| A flush decodes one run of deltas at a time, and one volume at a time | Page allocation was 40% of the thread's samples, and is no longer among its 30 largest symbols |
| Releases of leases cause one plan in 10 s, not two a second. The metrics sum the layers every 10 s | Both were about 1% of a node's samples. Not measured alone |
| A chain's delta is never encoded with zstd | It was half of a hot volume's flush and compaction time. `layers_benchmark deltas`: 795 B a commit before, 796 B after |

What remains at 1,900 commits/s, in cores per node: Raft 0.16, flush and compaction 0.11, the log's writes 0.05, peer connections 0.05.
The profile of each is flat. A quarter of the flush is zstd, for the newest version of each page. Flushing the log's forward deltas
unchanged would avoid that, but changes the layer format, and was not built.

## Layers per read in a long run
`the_layers_per_read_level_off_during_a_day_of_writes` runs the real planner and merges for 2,880 flushes of 128 random pages on a base
of 20,000, with expiry and hourly snapshots. A read probes 4.6 layers in the first hour, 4.9 in the second, and between 4.7 and 5.6 in each
later one.
