# SQLite connections on a node

## Problem
Each prefetch, recording and warm-up opened a connection, parsed the schema, loaded the table metadata and compiled its
statements, and so did the executor for a volume that had been idle for 10 s, which is most commits on small volumes. Each
traced write was also committed and dropped, which emptied SQLite's page cache, so the next script of the same request
decompressed every page again.

## Options
| Option | Verdict |
| --- | --- |
| Keep a connection per volume for longer | 2,000 volumes per node, each woken every few seconds to minutes: memory for all of them, and cold in the CPU's caches. |
| A pool keyed by schema | Chosen. A fleet has few schemas, so the connection that was just returned serves the next volume. |
| Also reuse schemas with `sqlite_stat1` or virtual tables | Not built. SQLite caches statistics and FTS settings outside the schema's pages, and a prefetch must send those pages. Such volumes pay what they paid before. |

The key is a BLAKE3 hash of the schema's pages and header fields. The VFS's own 64-bit digest would do against accidents, but
the two volumes may belong to different customers. A connection that has loaded a second schema is closed.

The executor borrows a connection only while writes are queued. What it keeps per volume is uncompressed pages, in two
generations that rotate every 10 s or 16 MB. That cache survives a page miss, which used to empty SQLite's, and it holds the
bases for [log deltas](log-deltas.md). The first version had no rotation by time, so a volume that was written regularly
would have grown to 32 MB; a review found that.

## Measurements
Share of the nodes' `perf` samples in `scale_out.toml --scale 0.1 --load-multiplier 1.5`, `script`, 20 s. One run each, on six
cores of a shared machine whose speed varied, so only the shares are comparable.

| Build | Prefetch threads | of which SQLite and allocator | Executor threads | of which SQLite and allocator |
| --- | --- | --- | --- | --- |
| Before | 11.6% | 5.7% | 6.6% | 2.5% |
| Pool and rollback for prefetches, SQLite on mimalloc | 7.2% | 1.7% | 7.7% | 3.0% |
| Pool for the executor, and log deltas | 9.4% | 1.9% | 8.1% | 2.3% |

The three changes of the second row were not measured apart. In the last row zstd moved from the async workers (3.8% to 1.5%)
into these threads (0.9% each). Warm-ups were a wrong suspect: 11 in 8,700 commits.

In `checked` mode on `hot.toml` at half load, the leader went from 14.6 to 9.1 ms per commit on that machine, and its prefetch
threads from 52% to 34% of that. This includes fewer conflicts ([script-runner.md](script-runner.md)) and recording all writes
in their exchange. The executor is 6%; the rest is the sync that each `checked` write carries.

## Roofline
The SQL of a job update takes 20 to 35 µs on a warm connection ([hot-volume.md](hot-volume.md)). The executor's 8% of a node is
about 0.2 ms here, spread evenly over SQLite, deltas, allocation, copies and two thread switches. Even removing all of it would
save a twelfth of a commit's cost; the rest is transport, Raft and the runtime.
