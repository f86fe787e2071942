# Pages in shared memory, and the handoff to an inline worker

## Problem
Release 0.3.0 moved all SQL to child processes, which asked for each page on a socket. A wake of four commits made 108 such round trips
and 494 context switches. That took 1,045 of 4,000 µs per commit. One volume committed about 1,300 writes/s, at 700 µs per turn.

## Which executor
Prototypes on release 0.3.0 ran the project's own runner. The standalone figures are µs per transaction, as the median of three runs.
In the last column, three nodes and their stores shared three cores.

| Executor | Write on a hot volume | Write; read on a pooled connection | `saturation.toml`, commits/s |
| --- | --- | --- | --- |
| In the node's process, without isolation | 70 | 118; 71 | 2,135; 2,364 |
| A child process, pages by socket | 190 | 597; 734 | 1,325; 1,387; 980 |
| wasmtime | 144 | 277; 134 | 1,833; 1,872; 1,613 |
| **A child process, pages in shared memory** | 119 | 155; 87 | 1,648; 2,029; 1,650 |
| Row sets instead of SQL, native | 59 | | |

wasmtime needs a second toolchain, and a bug in it would crash the node. Row sets serve no `script` write, and triggers still need a sandbox.
A private page cache in each worker saved 385 µs per commit. It stores each page once per worker, and had no budget.

## The handoff
The number of round trips was only half of the problem. Each one woke two idle processors, and in a virtual machine that is most of its cost.
A C program exchanged 1,000 bytes 10,000 times. The figures are CPU µs per round trip in both processes, from one run each at a load of 10 on 32 cores.

| Channel | The scheduler chooses | Worker pinned to the caller's core | Both pinned during the call |
| --- | --- | --- | --- |
| Unix socket | 46.7 | 17.4 | 19.7 |
| Unix socket, `poll` before each read | 56.4 | 13.2 | 17.6 |
| Two pipes, `poll` in the caller | 53.1 | **6.6** | 11.7 |

The caller blocks, so its core is free, and has the job in its cache. The node calls `sched_setaffinity` only when that core has changed.
A pinned socket made 2.8 context switches per round trip, and the pipes 2.0. Spinning was not tried: it would double the CPU time of every job.

This was measured on one kernel and one kind of virtual machine. A scheduler that wakes the caller on another core would keep less of the gain.

## The layout
| Option | Verdict |
| --- | --- |
| A ring of recent commits, as in the prototype | It serves only volumes that the node has just written. A lookup is right only if no newer version has left the ring |
| The node lists the pages of each job | It must predict them |
| `Bytes` that point into shared memory | Replies would pin frames. Eight page sizes need size classes, which fragment, so the budget would not be exact |
| **The page tables keep their pages in frames of 4 KiB, and every reader copies** | Chosen. No page is cached twice, and the arena has a fixed size |

Only the last of these was built for the product.

A frame's header states one fact: this is page P of table T in the snapshots from A to B. Eviction removes a fact, and falsifies no other.
The hash index and the links to older versions are hints, so their races and overflows cause only misses. A sequence number detects a frame
that is reused during a copy.

| Event | Why no lookup mixes snapshots |
| --- | --- |
| A commit | It ends the old version's range under the table's lock, before any view of that commit exists |
| An eviction | The range is withdrawn under the same lock. Freeing the frame afterwards would be too late, since a commit could pass in between |
| A restore, truncation or staged commit | It withdraws the pages of the head |
| A purge, an installed checkpoint, a recreated volume | The next table has a new id |
| A change of leader | Proposed pages are published only when their own commit is applied |
| An expiry during the job | The node checks retention after the job, and discards its result |

Uncommitted pages are in frames that have no range. A job lists those of its sequencer or session.

**Costs.** The node copies a page that it used to borrow. A page of 512 bytes takes 4 KiB of the cache. A worker maps the cached pages of all volumes,
so a memory-safety bug in SQLite could read them. It cannot write them, since the file is sealed. A traced script can read 64 pages past its limit
before the node interrupts it.

**Tests.** `cache/tables/tests.rs` generates histories with those events on three page sizes, and checks every page of every snapshot after each step.
A second test reads while other threads commit and evict. The shard's model also reads shared memory, across flushes, compactions and faults.
The tests fail without the end of a replaced version, the check of the sequence or that of the table id. The threads never hit the interval between
an eviction's unlock and the freeing of its pages. So the model has a step that suspends an eviction there, and it fails if the pages are withdrawn only when they are freed.

## Memory
A worker kept 32 MiB, and a node had one for each thread, outside every setting. They now share `inline_sql_memory_bytes`.
A share of `memory_cache_bytes` was rejected, since a node with a small cache still needs a worker. A share of `request_memory_bytes` would have lowered
the limits of existing configurations.

## Results
`saturation.toml` in `script` mode, shortened to 12 s, on a quiet 32-core machine, with three nodes pinned to four cores each. The release builds
alternated. The new build also has the [shared connection](shared-schemas.md).

| Build | Commits/s |
| --- | --- |
| Release 0.3.0 | 1,195; 1,251; 1,363 |
| **Shared pages, pinned worker** | 2,426; 2,751; 2,780 |
| The same, with pipelined writes | 2,108; 2,340; 2,404 |

On `morning.toml` at scale 0.03, 90% of the page reads were served from shared memory, the setup included.

**Shared memory by itself saves 18% of the servers' CPU time.** In one run of the morning's wakes at 1,240 commits/s, a node turned the lookup off
in every fourth interval. Those intervals took 21.8 ± 1.6% more CPU time ([method](worker-cpu.md#method)).

An earlier comparison had the opposite sign. Four builds ran side by side, twice, on an overloaded machine. Pinning took 13.2 and 8.1 ms per commit,
and pinning with shared memory 18.1 and 14.8. Some of those runs had collapsed, so they measured the overload.

The roofline of a turn is about 120 µs for the runner plus 100 to 140 µs for encoding and the proposal. A turn now takes 360 to 410 µs.
[worker-cpu](worker-cpu.md#one-busy-volume) has its profile.

## What failed
**Pipelining lost 13 to 15%.** The worker started the next queued script on another core, on the head plus the current write's pages. Meanwhile the node encoded
and proposed that write. The early result was used only if the head and the options were then as assumed. That build was never committed on main, and its code is lost.
So its row above cannot be reproduced, and this paragraph is all that remains of its design.
The likely cause is the table above: another core costs 50 µs per round trip and cold caches, and the overloaded leader has no idle core. That was not confirmed.

**One job for all scripts of a request was not built.** A wake has about six scripts that could share a job. At 7 µs per round trip and four system calls
per job, that would save an estimated 20 µs per commit. It was built later: [worker-batches](worker-batches.md).

**Wrong guess.** The plan took the round trips' number for the cost. Pinning removes most of each round trip's cost in twenty lines.
