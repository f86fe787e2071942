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
