# Hand-offs between threads and workers, and batches of scripts

## Problem
At full size, `national.toml` took 5.5 to 6.3 ms of server CPU per commit, against a limit of 1.8 ms. A saturated server had idle cores and
25,000 context switches a second, which were the remaining suspect.

## What the switches cost
`perf record -a -g` on the six 8-core servers at commit `3842cda2`, in percent of their 93,000 samples. A row has the samples in the kernel's scheduler and its wake-ups.

| Cause of the switch | % |
| --- | --- |
| Tokio's threads park and wake each other | 1.6 |
| Blocking threads and the disk cache | 1.1 |
| The node's side of a round trip to a worker, with its pinning | 1.0 |
| Wake-ups by sockets | 0.9 |
| Waits for a home worker | 0.7 |
| The worker's side of a job; of a page request | 0.4; 0.3 |
| **All** | **6.0** |

A further 3.0% were in the interrupts by which another core asks for a switch. The profile does not name their senders, which include the VMs' network tunnel.

The whole kernel had 28%. So the switches cost about a tenth of the CPU time. That excludes cold caches, for which these VMs have no counters,
and the time in which an idle virtual processor wakes, which no profile of the guest shows.
The same profile had 11% in loading catalogs, compiling their statements and evicting them. [worker-homes](worker-homes.md#second-round) treats that.

## Batches
A commit takes 3.7 to 3.9 scripts, and about 2.5 of them belong to prefetches. Each was a job with two context switches, five system calls on pipes, and a choice of its worker.
A job now carries up to 12 scripts of a prefetch. The worker buffers its results, and writes them when it misses a page or ends the job.

- Each script has its own CPU timer, heap limit, result and list of reads. The node handles the results in order, so the trace and the limits of predictions are as before.
- No further script starts after 1 ms of CPU time. So the node's thread waits at most that much longer, and sends the rest as another job.
- After a miss that needs I/O, that script runs again alone. After a full trace, the node discards the later results and refuses their pages.
- A worker that dies takes its buffered results with it, so the guilty script is unknown. The node charges only the device's penalty, and runs that session's scripts singly.
  Charging all texts of the batch would let one device send an application's ordinary queries to the slow workers. Such a device now loses its inline attempts after one request, not two.
- A pinned script, a prelude and a read that returns its rows have other options, and stay single jobs.

The load is the wake of `national_customers.toml` on one node with four cores: 600 volumes, 3,800 devices in 24 s, `checked`. The machine's load average was 48 to 160 on 32 cores,
so only counts and shares are comparable. Each column is one run.

| Per commit | Single jobs | Batches; a second run |
| --- | --- | --- |
| Scripts | 3.7 | 3.8; 3.9 |
| Jobs | 3.7 | 1.9; 1.9 |
| Context switches of the workers | 4.8 | 3.1; 3.0 |
| Context switches of the node, its workers and its store | 13.9 | 10.2; 10.1 |

The first column ran under `perf record -p`, which makes a switch dearer. So the CPU times do not show the gain. From the profile above, it is about 2% (estimated).

## Small changes, each by itself
| Change | Before | After |
| --- | --- | --- |
| The delta filter searches its strides in one function on an array of fixed size. Percent of the local samples, without LTO | 1.1 | 0.3; 0.3 |
| Range deltas compare words and blocks. Instructions for one synthetic page | 23,300 | 21,400 |
| The same, in percent of the local samples | 1.5 | 1.5; 1.2 |

With LTO at full size, that search had 0.5 to 1.1%. The second change gains nothing that a profile shows. Its time is probably in misses of the processor's caches. The output of both is unchanged.

## What failed, and what was not built
| Option | Result |
| --- | --- |
| Pinning the calling thread during a job, so that its wake-up needs no other core | Switched every 250 ms within one run: 970 ± 22 against 942 ± 18 ms of CPU time a second. That machine had no idle core, so the case that it is meant for is untested |
| One thread for each worker, which owns its volumes | Not built. It could remove the 2.4% of the three rows on workers, and a part of the interrupts |
| Scripts by hash, instead of their text and expectations in each job | Not built. The worker's decoding is 1.3% |

## What remains
The rest of the full-size profile is flat. In percent: SQLite's instructions 8, QUIC 8, pages that the page tables lack 7, compressing replies 3, decoding requests 3,
applying commits 2, flushes 2, the disk cache's writer 2, and pinning metadata 1.4.
