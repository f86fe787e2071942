# Compaction and commit latency: paced uploads

## Problem

Compaction raised the servers' p99 commit latency from 45 to 70 ms (`results-storage.md`). The target is less than 25%.
The guess was that the stores' fsyncs of 16 MiB objects delay the log's fsync. **That guess was wrong.**

## Method

`soak.toml`, `script` mode, scale 1, 3,000 commits/s, on three 8-core VMs that each have a node and a store. A temporary
build recorded the start and end of each commit, log write, merge, transmission, object write and unlink, and read its
switches from a file. Variants alternated within one run in periods of 10 or 14 s, whose first 2 s are discarded.
Latency is from proposal to apply. The commit "Record the trace and the variants of the compaction latency experiment"
has that build as a patch against d030d82.

| Run | Retention | Compaction output | VMs |
| --- | --- | --- | --- |
| A, 15 minutes, stopped without the final check | 90 s | 15 to 19 MB/s | One lost 18 to 44% of its CPU to its host, so two led nearly all commits |
| B, 17.5 minutes, passed with no violation | 5 minutes | 6.5 MB/s | That one was replaced |

The 30-minute run with the default 15 minutes of retention had 6.1 MB/s, and 8.4 MB/s at its end.

## Trace

Run A without any change, on the two healthy nodes, by what was in progress when the operation started. Two series.

| In progress | Commit p50, ms | Commit p99, ms | Log write with fsync, p99, ms |
| --- | --- | --- | --- |
| Nothing | 20, 17 | 47, 41 | 4.2, 3.3 |
| A merge only | 23, 21 | 66, 52 | 4.1, 4.1 |
| A put, but no large transmission | 23, 21 | 56, 49 | 5.5, 4.9 |
| **The transmission of an object above 2 MiB** | 28, 26 | **92, 73** | 6.0, 6.7 |

The log's fsync explains 2 to 3 ms of the 32 to 45. In the seconds with the most slow commits, a node sent 33 to 223 MiB
to the stores, against a mean of 24 MB/s. Those bursts share the network interface with Raft's messages. On these VMs
it is a tunnel that also uses the machine's cores; the trace does not separate its queue from its CPU time.
A physical interface may show less of this, and a slower disk more of the fsync.

## Options, each by itself

Run A. Compare only within a series, since the latency drifted. The first series covers the two healthy nodes.

| Variant | p99, ms | p99 of each period | Output, MB/s |
| --- | --- | --- | --- |
| Series 1: unchanged | 55.2 | 55, 63, 47 | 15 |
| The store calls fdatasync after each 1 MiB | 58.0 | 60, 66, 48 | 15 |
| Background threads at nice 19 | 56.8 | 58, 71, 47 | 16 |
| A node-wide limit of 16 MB/s on merging | 56.0 | 61, 59, 43 | 17 |
| That limit, with objects of 1 MiB | 55.8 | 52, 66, 50 | 19 |
| Large transmissions paced to 25 MB/s | 54.0 | 58, 55, 46 | 15 |
| Compaction paused | 45.0 | 49, 41, 39 | 0 |
| Series 2: unchanged | 48.0 | 44, 42, 61, 42 | 19 |
| Paced to 12 MB/s | 40.6 | 39, 31, 38, 47 | 18 |
| Paced to 50 MB/s | 41.8 | 43, 43, 42, 38 | 17 |
| Paced to 25 MB/s, with a limit of 24 MB/s, 4 MiB objects and nice 19 | 40.4 | 34, 38, 42, 42 | 19 |
| Compaction paused, flushes paced to 25 MB/s | 31.6 | 31, 32, 29, 35 | 0 |

A limit on merging fails because each finished object still leaves at full speed. Pacing removes the worst periods, and
does little for the others: in series 2, 52% became 32%, mostly through one period. The rest goes with a higher median,
presumably the CPU time for the same bytes, which only less write amplification would reduce.

## Design

Compaction marks its puts `UploadPriority::Low`. The store client sends them on a separate connection with
`SO_MAX_PACING_RATE` at 50 MB/s, the highest rate tried, two puts at a time. Pacing is skipped for a put that has waited 3 s,
for a volume above 24 layers, and for `gc`. Flushes, imports and repair use the same connection as before. S3 ignores the mark.

## Result

Run B, minutes 11 to 17, on that implementation. Each variant followed a pause of 10 s for two periods, six times.

| Variant | p50, ms | p99, ms | Increase | p99 of 12 periods | The two periods with 18 to 27 MB/s |
| --- | --- | --- | --- | --- | --- |
| Paused | 13.0 | 28.6 | | 26 to 32 | |
| Not paced | 13.2 | 30.8 | 8% | 25 to 40 | 40, 35 |
| Paced | 13.6 | 31.2 | 9% | 27 to 36 | 32, 34 |

**On healthy VMs the target is met with or without pacing, and the 54% did not recur.** That figure came from other VMs, an
older build and pauses of 30 s, after which all shards sent their backlog together. Pacing stays because it lowered the worst
period in all four comparisons. That is weak evidence. No put reached the 3 s timeout. No 30-minute run was repeated.

In minutes 6 to 11, with compaction still uneven, five periods each gave: paused 26.8 ms; not paced 30.4 (worst 42) at 2 MB/s;
paced 26.6 (worst 30) at 4 MB/s; paced to 25 MB/s 29.8 at 14 MB/s; flushes paced too 26.6 at 9 MB/s. Flushes are not paced,
because a slow flush makes a shard refuse commits.

## Cost

A 300 MB volume on a local cluster with 2 s of retention, overwritten by `strict` commits of 30 MB of random bytes, then `gc`.
The machine had a load of 50 to 70 on 32 cores.

| Runs | Variant | Import, s | All commits, s | Most stored, MB | `gc`, s |
| --- | --- | --- | --- | --- | --- |
| 60 commits, in alternation | Not paced | 1.4, 1.9, 1.7 | 116, 85, 96 | 920 to 1,039 | 4.8, 8.1, 8.2 |
| | Paced | 2.1, 1.7, 2.2 | 128, 103, 112 | 861 to 920 | 6.6, 6.9, 6.4 |
| 40 commits, four clusters at once | Not paced | 2.3, 3.3 | 118, 121 | 653 | 5.3, 5.7 |
| | Paced | 3.0, 3.2 | 118, 117 | 653, 683 | 7.3, 10.9 |

Compaction kept up with 10 to 18 MB/s of overwrites. The commits were 10 to 20% slower in the alternating runs, but not in the
simultaneous ones, which share the machine's noise. `gc` waits for a background task in progress, which is paced, so it can
take longer. A background merge now writes at most 50 MB/s in place of 100 MiB/s. On the VMs, the import of 6,000 volumes took
26.7 s before and 26.8 s after, and their `gc` 8.0 and 6.5 s. Repair is unchanged and was not timed.
