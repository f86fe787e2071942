# The CPU time of SQL workers, the log and flushes

## Problem
With [shared pages](shared-pages.md) and [shared schemas](shared-schemas.md), `morning.toml` took 2.0 ms per commit at scale 1, and 1.5 ms on small data
at the same rate. Neither that difference nor `national.toml` had been profiled.

## Method
**Profiles.** `perf record -g` on commit `a1908d29` with frame pointers, on an idle 32-core VM, with three nodes and their stores pinned to four cores each.
`perf` follows each thread, which makes context switches dearer: the profiled morning took 2.4 ms per commit, and 8.5% of its samples are in the scheduler's switch.

**Gains.** Separate runs differ by 10% or more. So a temporary patch switched between the baseline and three variants every 370 ms, by the wall clock, and a
script read each thread's CPU time at those moments. The load was the morning's wake on 2,100 smaller volumes at 1,240 commits/s, on a busy machine.
Each figure is the mean of 28 cycles with its standard error, in percent of the servers' whole CPU time. The order of the variants was fixed, so each can
carry some of its cost into the next.

## Profiles
Percent of all samples.

| Part | `morning.toml`, scale 1 | `national.toml`, scale 0.1 |
| --- | --- | --- |
| **SQL workers** | **27.0** | **25.9** |
| Of that: SQLite's instructions, with page reads and the row observer | 10.2 | 8.8 |
| Beginning and committing a transaction | 4.0 | 3.4 |
| Selecting and loading catalogs; compiling statements | 0.2; under 0.2 | 1.9; 1.1 |
| Receiving jobs and sending results; of that, postcard | 6.2; 2.1 | 4.9; 1.8 |
| **Requests, QUIC and the stores** | **54.7** | **45.9** |
| Of that: the node's side of jobs, with the pages that they miss | about 15 | over 4.3 |
| **Raft, peers and the log**; of that, decoding and applying | **10.7**; 4.3 | **22.4**; 3.7 |
| **Flushes, checkpoints and pinned metadata**; of that, zstd | **6.4**; 1.9 | **5.3**; about 1 |
| Scripts; pages that a worker requests; pages that it finds, per commit | 2.7; 2.2; 26 | 3.5; 1.3; 68 |

- **Scale 1 costs more because most leaves are read for the first time.** A commit makes 2.2 extra round trips for pages and 2.5 reads of the store's files,
  against 0.2 round trips on small data. Each such page is decompressed. Flushes rise from 2% to 6%. No compaction appeared in the profile of this first run.
- **The schema's size is no longer `national.toml`'s cost.** All that depends on it, or on the statistics, is 3% of the samples. Its transactions are heavier,
  and at 500 commits/s a Raft round with its fsync serves few commands: 1.2 ms per commit, against 0.25 ms in the morning.
- **The rest is flat.** Outside the kernel, `memmove` has 6%, and no other function more than 1.3%. Decoding a script of 1 KB takes over 10 µs.
  That suggests misses of the instruction cache, which these VMs have no counters for.

## What each change gains by itself
| Change | Workers | Request threads | Together | Kept |
| --- | --- | --- | --- | --- |
| Without it: a message is encoded once, and not after one or two passes that measure it; it is decoded in the read buffer; the node does not copy page 0 before a job | +3.4 ± 0.5 | +4.7 ± 0.9 | +8.1 ± 1.3 | Yes |
| Without it: shared memory | +9.1 ± 0.7 | +12.8 ± 1.1 | +21.8 ± 1.6 | Yes |
| With it: a job goes to the worker that last ran on the caller's core, and not to the volume's home | +1.9 ± 0.6 | +3.8 ± 1.1 | +5.7 ± 1.6 | No |
| A worker counts its heap without a locked instruction | | | Not measured | Yes |

The profile predicts about 5% for the first row, so its figure may include some of the preceding variant's cost.

**Wrong guess.** I expected a worker that moves between cores to lose its caches. But with a worker for each core, each has its own copy of every statement
and of each volume's entry, and each runs less often. That costs more. The variant was five lines of the temporary patch, in `Slots::choose_slot`: take an idle worker
on the current processor, else one that shares its processor with another, else an empty slot or the oldest worker.

## Thin LTO
Release builds now use thin link-time optimization. It saved 2 to 3% in three side-by-side rounds of [node-runtime](node-runtime.md), and its gain was not measured again.
Built at the same time on one machine, `lazypage` and the simulator took 226 s with it, and those of the smaller release 0.3.0 took 186 s without it.

## One busy volume
In `saturation.toml`, the worker has 59% of a turn, the node's side of the job 19%, and deltas and the proposal 21%. The system calls of a round trip have about 5%.
So several scripts in one message would gain at most that, and were not built. The turn's remaining parts are each below 10%.

With thin LTO, at commit `81974a65` on the idle machine, one volume committed 2,593, 2,487 and 2,451 times a second, in `script` mode for 12 s.
That is no more than the 2,426 to 2,780 of [shared-pages](shared-pages.md), on another VM. The alternating runs of 0.3.0 failed to start, because its simulator lacks a flag that I passed.

They were repeated on a busy machine, for 10 s each. 0.3.0 committed 1,581, 1,513 and 1,358 times a second. Commit `1da02094`, as an incremental build without LTO, committed
1,916 and 1,693, and its second run gave no report within 45 s. That is 1.2 times, and the quiet runs of [shared-pages](shared-pages.md) had 2.0 to 2.2. So twice the rate is not shown for this build.

## `national.toml` on whole nodes
The same build took **4.12 ms per commit** at scale 0.1, in one run of 60 s, with a p99 of 1.35 s and all wakes complete. The goal is 4 ms.
That run includes the first use of most volumes. The run of 0.3.0 beside it did not end within the 240 s that I had allowed.

Three further runs used scale 0.05 for 40 s, with three cores for each node of a busy machine. The two runs of commit `1da02094` were simultaneous, and overlapped
the setup of the third, which overloaded the machine.

| Build | ms per commit |
| --- | --- |
| 0.3.0 | 11.16 |
| `1da02094`, incremental and without LTO | 5.49 |
| The same, on a copy of the workload without ANALYZE | 5.40 |

So ANALYZE adds about 2%, which agrees with the profile. The cost is about half of 0.3.0's, and the goal of a sixth is missed. Only 3% of the remainder depends on the schema,
so that goal needs the same steps as the morning's.

## Options that were not built
| Option | Why not |
| --- | --- |
| A committed profile, so that `cargo build --release` uses profile-guided optimization | A profile names functions by symbols that hash the compiler's version, the package's version and its dependencies. It would stop matching without a warning at the next release. `benchmarks/build-with-pgo.sh` remains |
| Leaving a worker's CPU timer armed across jobs | It saves three system calls, or 0.5%. The kernel charges that timer by ticks, so short jobs that coincide with ticks could kill a worker |
| Forward deltas in layers; checkpoints without a flush | zstd in flushes is 1.9%, and a cold read would then apply deltas |
| One copy of a statement for all catalogs | Compilation is 1.1% of `national.toml` |
| Huge pages | 1 to 3%, for memory ([node-memory](node-memory.md)) |

## The whole morning at scale 1
With these changes and those of the request path, commit `eb91112e` takes 1.67 to 2.24 ms per commit, and 0.3.0 takes 4.08 to 4.24
([runs](../results/results-0.4.md#server-cpu-per-commit)). The medians' ratio is 0.51, and that of the worst pair 0.53, against a goal of 0.20.
The p99 is up to 1.43 s, against a goal of 1.3 s.

The previous series had a ratio of 0.60, but its new build took 1.91 to 2.17 ms. So the ratio fell because 0.3.0 was slower on this VM.
The three runs differ by more than the expected gain, and do not show one by themselves. The two new builds were not compared directly at this scale.

## Distance to the roofline
In the morning, workers take about 450 µs per commit against a floor of 85, and Raft with the log about 200 against 30. Local changes here gain under 1% each.
The larger steps remove whole jobs: a `checked` write that carries its page deltas, and no run of a learned query whose pages are unchanged.
