# The node's runtime and build settings

## Problem
Three 4-core VMs carried about half of the 3,000 commits/s of the target. The profile was flat, with 60 to 84 context
switches per commit and 6% of the CPU in `futex`. So the first guess was that scheduling, not work, was the cost.

## Method
`scale_out.toml --scale 0.2 --load-multiplier 3.6 --duration-s 35`, `script`, bad link: 1,870 commits/s on three 4-core VMs,
with a new cluster for each run. The variants were temporary patches on `c7b9667`. The three rows with LTO also have
`7138b82`. The default ran before, between and after the others.

| Variant | Node CPU per commit, ms | Whole machines, ms |
| --- | --- | --- |
| Default | 3.25, 3.15, 3.16 | 4.72, 4.61, 4.74 |
| `SCHED_BATCH`, so that a woken thread does not preempt | 3.33 | 4.81 |
| A worker parks at most once per millisecond | 3.21 | 4.73 |
| Two workers instead of four, parking once in 2 ms | 2.88 | 4.31 |
| The same, and free memory is kept for 10 s | 3.06 | 4.47 |
| Two workers, parking once per millisecond, `SCHED_BATCH` | 2.74 (one machine was much faster in this run) | 4.11 |
| Fat LTO, one codegen unit, and mimalloc for C code too | 3.07 | 4.60 |
| The same with huge pages | 3.02 | 4.64 |
| The same with two workers | 2.96 | 4.43 |

## Decision: none of them
- **The guess was wrong.** Batching wake-ups changed neither the CPU nor the number of context switches much. Most of them
  probably belong to the VMs' network tunnel and to the hand-offs to SQLite's threads.
- **Two workers** save 4 to 13%, but halve the CPU that requests can use. A hot volume's leader needed four of its eight
  cores there, and the last run had the worst p90 (1.53 s against 1.19 to 1.24). `TOKIO_WORKER_THREADS` sets it.
- **LTO** saves 3%, which includes the 2% of `7138b82`. It took 12 minutes to build against 2 to 3, on a busy machine.

What helped was less work: see `raft-cpu.md`, `hot-volume.md`, `wake-exchange.md` and `results-scale-out.md`.

## One decoding per request
A request that omitted its token was decoded, completed, compressed again and decoded a second time: 2.2% of the node's
samples. The handler now gets the decoded request, and a forward carries the token beside the original bytes.

## Second round: cold code and cold data
### Where the CPU goes
`perf` with call graphs on `d030d82` or a build just before it: three local nodes, `peak_few_rows.toml --scale 0.1 --load-multiplier 2 --shards 8`,
`script`, 574 commits/s, on a busy machine. At this low rate Raft has a larger share than at peak, and `perf` itself raises the cost of context switches.

| Cause | % of samples |
| --- | --- |
| Raft: its thread (3.2 of it applies commands); the log's fsync; connections from peers | 22.3; 7.7; 6.4 |
| QUIC: accepting a connection; other received datagrams; sending and timers | 5.3; 3.1; 7.7 |
| Executing writes | 10.5 |
| Prefetch: its SQL; revalidation and deltas | 6.0; 5.4 |
| Decoding requests; of that, the token | 2.1; 0.3 |
| Flushes, checkpoints and compaction | 2.5 |
| Across all of these: context switches; mimalloc; zstd; compiling SQL again; acquiring a connection | 12.3; 9.6; 6.4; 1.1; 1.0 |

`peak.toml --scale 0.05` on one node, with caches reduced in proportion, had the same shape. No piece of work was large enough to
be worth removing. But each step takes several times as long as in its own benchmark, and the allocator's fast path is the largest
function in user space. That points to the processor's caches. The VMs have no performance counters, so it is an inference.

### Method
Separate runs on a shared machine differ by more than most of these changes. So a temporary patch switched three changes on and off every
second, in all eight combinations, within one run: the same workload on one node at 595 commits/s for 130 s. Each figure is the mean
over 14 or 15 blocks of 8 s, with its standard error.

| Change, by itself | Node CPU, % | Kept |
| --- | --- | --- |
| A thread pool that wakes one thread at a time, the most recently used first (two runs) | -5.3 ± 1.9, -5.5 ± 0.7 | Yes |
| A longer Raft period on a busy node (two runs; `raft-cpu.md`) | -3.3 ± 1.5, -3.4 ± 1.1 | Yes |
| `mi_malloc` instead of `mi_malloc_aligned` for alignments up to 8 | -1.0 ± 2.0 | No |
| A per-thread stack of freed blocks up to 8 KiB in front of mimalloc, which reuses them late | -1.8 ± 0.8 | No: 150 lines with unsafe code |
| QUIC's parity and hold timers rounded to 4 or 8 ms, so that they fire together | -1.5 ± 1.5 | No |
| The socket read only every 4 or 8 ms, so that handshakes run back to back | -2.4 ± 1.4 | No: it delays near clients, and 8 ms was no better than 4 |

Tokio's blocking pool wakes its idle threads in rotation, one for each job, so most jobs started with a cold stack, heap and zstd context.
The allocator was the wrong guess: I expected its cache to gain the most.

The same method on three 4-core machines (`peak.toml`, scale 1, `script`, 2,398 commits/s, 11 blocks) gave -3.2 ± 0.7% for the pool,
-1.8 ± 0.9% for the period and -1.4 ± 1.6% for the stack of freed blocks.

### Profile-guided optimization
Three builds ran side by side, each on one node with `peak_few_rows.toml --scale 0.05 --load-multiplier 3`, `script`, 436 commits/s.
Node CPU seconds in 30 s:

| Build | Three rounds | Three more rounds |
| --- | --- | --- |
| `d030d82` | 46.2, 42.3, 44.1 | |
| With the pool and the period | 44.2, 38.9, 42.6 | 40.5, 40.7, 29.3 |
| The same with thin LTO | | 39.4, 39.9, 28.3 |
| The same with thin LTO and PGO (`benchmarks/build-with-pgo.sh`) | 37.5, 33.3, 36.6 | 35.3, 35.3, 26.3 |

Together they save 10 to 15%, of which LTO gives 3%. The training run has the same schema and wakes as the measurement, with another seed,
so other traffic may gain less. Only Rust code is optimized by the profile, not SQLite or zstd. It is not the default, because
`cargo install` cannot run it: it needs a matching `llvm-profdata`, a training run and two builds of about 25 CPU minutes each.
