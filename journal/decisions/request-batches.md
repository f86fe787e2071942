# Requests in the rounds of their endpoint

## Problem
On `morning.toml` at scale 1, three 4-core VMs spent 1.9 to 2.2 ms of node CPU per `checked` commit. The target is 0.95 ms.
The profile was flat. A write took 310 µs in the node, and takes 25 to 35 µs in a loop.

A dependent random read shows what a cache miss costs on these VMs:

| Range | 8 MB | 88 MB | 968 MB |
| --- | --- | --- | --- |
| Small pages, ns | 151 | 190 | 399 |
| Huge pages in the guest, ns | 149 | 180 | 310 |

So 1.5 ms is about 5,000 misses, and the cost of a step is the number of cold lines that it touches, in code and data.

## Method
Two runs of one build differ by more than most changes, and so do the three servers. A temporary patch therefore drew new values for
five switches every 400 ms, and logged the process's CPU time in each slot. An effect is a regression over 174 to 199 slots, averaged
over the three nodes. Its standard error is 1.2 to 1.7 points.

Unless a row says otherwise, the load is the warm wake of `morning.toml` in `checked` mode, on the bad link: 14,000 devices that wake
every 18.7 s, on 3,000 volumes of 400 to 20,000 rows. That is 3,000 commits/s, without the 20 GB volume and without cold devices.

## What each change gains by itself
| Change | Node CPU, %; one figure for each run | Kept |
| --- | --- | --- |
| A tick of 24 ms instead of 8 | -13, -11, -11 | Only at twice this load |
| A tick of 48 ms instead of 24 | -7 | No: it adds about 70 ms to a wake (calculated) |
| A stack of freed blocks for each thread, in front of mimalloc | -6 | Yes |
| Requests run in the endpoint's round | -5, -4 (two sockets), -4, 0 | Yes |
| A Raft period of 32 ms instead of 16 | -5 | See `raft-engine.md` for the period |
| No zstd for a small commit's pages in the log | -1, -4 | Yes |
| A prelude's decided writes are replayed, and not recorded | -3, +2 | Yes: it is less code to run |
| A copy of a statement for parameters that are 0 or 1 | 0 | Yes: compilations per wake fell from 4.4 to 0, and had been 3.8% of a profile |
| The leader caches the pages that it has built | -1, 0 | Yes |
| A round runs requests for the whole tick, and not for 3/4 of it | 0 | No |
| A request leaves the batch after 4 ms, and not after 1 ms | 0, -1 | No |
| Forwarded requests join the batch | +1 | No. Few were forwarded in that run, so it shows little |

These ran on one node of a busy shared host, with a standard error of 2.5 points:

| Change | Node CPU, % |
| --- | --- |
| All requests on one thread, beside the endpoint's | -12 |
| All requests on the endpoint's thread | -21 |
| Each request yields between decoding, SQL and encoding, so that a round runs stage by stage | +2 |
| A tick of 32 ms instead of 8 | -3 |

Not measured by themselves: the connection pool for each endpoint's thread, the connection that a hot volume keeps, and hashing the
schema's first page in one update. The hash was 1.6% of a profile before, and about 0.8% after.

## Design
`crates/transport/src/batch.rs`. A round receives, runs the requests that are ready, and sends. While the endpoint has a tick, waking a
request only queues it, so an applied commit wakes no thread. A reply leaves in the round that produced it, which saves one tick.

A request moves to the multi-threaded runtime when its round has used 3/4 of the tick, when one poll takes over 1 ms, or at its eighth
wait. So a node uses one thread while that suffices, and all cores when it does not.

The tick grows with the square of the connections that started a request in 500 ms: 1 ms at 103, and 24 ms from 500. A linear rule with
the same maximum would have delayed two dozen nearby clients. A node has about 250 at the morning's load (estimated), and so a tick of 6 ms.

The maximum was first reached at 280 connections, for the gain in the table. On the whole of `morning.toml`, one run with 400 and one with 280 gave
1.64 and 1.62 ms per commit, and a p99 of 1.58 and 1.64 s; other changes lay between them. The machines had 1.8 idle cores, and the p99 ranks
above the CPU. So the long tick is now left to twice that load.

| Option | Why not |
| --- | --- |
| One loop for each core, which owns its volumes | A connection's socket is chosen before its volume is known. One long request would stall its loop's volumes, and the hot volume would get one core. Two sockets gained no more than one |
| Single-threaded runtimes without a way out | The same stalls, and a single download would share a core with its own encryption |
| Pages shared with SQLite through `xFetch` | The copies into SQLite are 1.2% of the profile. SQLite validates a mapped page again at each use, and maps none that it may write. Not built |
| Huge pages | They lower a miss by a fifth at most, and cost memory (`node-memory.md`) |
| Link-time optimization | 3% in `node-runtime.md`. It was not measured again |

## Wrong guesses
- **Batching by stage** was the plan, and gained nothing. Once a round has run a path, its code is in the second-level cache.
  What remains is data that belongs to one volume or one connection, and no order of the work makes that warm.
- **The shared host ranked the two main changes the wrong way round**: 21% for the thread and 3% for the tick, against 4% and 12% on the VMs.
  On the VMs, each round costs about 2 ms more than its work (calculated from the tick's effect). The likely cause is that a virtual
  processor loses its caches whenever it halts. The VMs have no performance counters to confirm that.
- `node-runtime.md` rejected a stack of freed blocks at 1.4 to 1.8%. This one also takes blocks up to 64 KiB, and was measured with fewer threads at work.

## A fault of the first version
A round received at most 128 datagrams, as before, and then ran requests for up to 18 ms. That limited a node to about 5,500 datagrams/s.
On `tickets.toml` the socket backed up, admission refused wakes with 1.7 cores idle, and 72% of the wakes completed. A round now empties
the socket first. The next run, on a build with other changes too, completed all wakes.

## Schemas with statistics
SQLite keeps `sqlite_stat1` in its parsed schema, so the pool closed every connection of a volume that had been analyzed. It now unloads
only SQLite's schema, and keeps the connection and the runner's table metadata. Reloading just the statistics would save the parsing too. But
`sqlite3AnalysisLoad` does not reset row counts and index flags, so a plan could depend on the previous volume.

## Results
Three 4-core VMs, `checked` unless a row names another mode. Each figure is **one run**, and includes the other changes of the release.
"Before" is the build at the start of this work, on the same VMs. "Interim" had the 24 ms tick from 280 connections. "Final" is `ca6dc4a`.

| Workload | Before | Interim | Final | Target |
| --- | --- | --- | --- | --- |
| `morning.toml`: ms per commit; p99 of a wake, s | 1.89; 2.25 | 1.44; 1.53 | 1.64; 1.65 | 0.95 |
| The same in `script` mode | | | 1.74; 3.01 | `checked` at most 1.25 times this |
| `morning.toml` at twice the load | | | 57% and 52% of wakes completed | p99 of 2.5 s |
| `tickets.toml` | 2.41; 2.63 | 2.16; 1.78 | 2.22; 2.77 | |
| The small volumes of "Method" | | 1.15; 1.67 | | |
| The same after `ANALYZE`, ms per commit | | 1.72 | | |
| `hot.toml`: the leader's ms per commit | | 1.43 | 3.05 | 1.5 |
| `saturation.toml` in `script` mode, commits/s | 2,758 | 3,915 | 2,569 | 15,000 |
| `saturation_own_jobs.toml`, commits/s | | 3,796 | 3,489 | 10,000 |

Twice the load was run twice. The nodes committed 2,456 and 2,282/s, which is less than at the normal load, and the p50 was 5.1 and 6.9 s.
In the first run one server had 1.8 cores of steal time, but in the second none had over 0.4, so that is not the cause. In the second,
the machines used 2.1 to 3.2 of their 4 cores. It was not profiled; admission and the endpoint's thread are the first things to check.
The final build did not reproduce the interim figures of the hot volume, and the cause is not known. The runs differ in more than the build.
The interim run of `hot.toml` lasted 50 s and the final one 120 s, with 0.3 cores of steal time on the leader. The interim run of
`saturation.toml` offered 4,800 commits/s and the final one 7,800, with 0.6 cores of steal time. In both final runs, the servers also held the volumes of `morning.toml`.
The final run of `tickets.toml` completed 99.7% of its wakes. It had a shorter tick and nearly full disks, and which of them raised the p99 is not known.
`saturation.toml` in `checked` mode measures conflicts: an early build committed 1,066/s at 11.9 attempts each. In `saturation_own_jobs.toml`, writers update separate rows.

## Distance to the roofline
The roofline is about 0.31 ms per commit (1.25 ms per wake). The small volumes take 3.7 times that, and the final build on `morning.toml` 5.3 times.
The interim build's profile on `morning.toml`, as the range over the three nodes:

| Part | % of the node's CPU |
| --- | --- |
| Requests | 36 to 49 |
| of which prefetches, writes, recording, decoding | 13 to 18, 9 to 15, 1 to 9, 3 to 5 |
| QUIC | 7 to 21 |
| Flush and compaction | 12 to 16 |
| The Raft thread | 8 to 13 |
| zstd, within all of the above | 10 to 15 |

`benchmarks/counts.py` on the final build, for `morning.toml` at about 110 commits/s on one host:

| For 4 commits | Count | Minimum |
| --- | --- | --- |
| Statements | 58 | 15 |
| Compilations | 0 | 0 |
| Allocations by Rust code | 4,107 | 300 |
| zstd compressions; decompressions | 6.1; 15.2 | 2; 7 |
| Datagrams in; out | 19.2; 16.5 | 14; 14 |

Statements and allocations are furthest from their minimum. The allocator's stacks made an allocation cheaper, but few were removed.

On the interim build, one saturated volume is limited by its leader's four cores, at about 545 µs per commit in `script` mode: 137 µs on the serial path,
22% flush and compaction, 14% Raft and its log, and 12% QUIC. 15,000 commits/s would need 267 µs in all, and 67 µs on the serial path.
Not tried: running a device's consecutive writes in one turn of the sequencer.
