# The work that one wake asks of a node

## Problem
`morning.toml` took 1.9 to 2.2 ms of server CPU per commit, with a p99 of 1.44 s. The targets are 0.7 ms and 1.3 s.
The profile was flat ([request-path-cpu](request-path-cpu.md)), so the plan was to count a wake's work and remove the largest parts.

## Method
The *one-node load* is the wake of `morning.toml` on one node with four cores, at a node's share of scale 1: 3,333 devices in 15 s,
on 500 volumes of up to 50,000 rows and one of 400,000. Variants ran side by side on a busy 32-core machine, with temporary counters.
The counts repeat to within 3%. A difference of CPU time below 3% is within the noise. Most runs lacked processors, so latencies are given only
for runs whose scheduling lag was under 5 ms.

## What a wake of four commits did
| Scripts | Before | After | Cause |
| --- | --- | --- | --- |
| Writes | 4.04 | 4.04 | |
| The first sync | 1.90 | 1.90 | The list, and the last opened job |
| Syncs that a write carries | 1.58 | 0.64 | The write has lacked a page on the device |
| Recordings and their preludes | 1.05 | 0.44 | The same |
| Fetches | 0.35 | 0.30 | A job's events are on a page that the device lacks |
| Predictions | 2.22 | 0.8 | They follow each fetch, and found about one page in ten runs |
| **All** | **11.1** | **8.1** | |

Nearly every write that lacked a page was one kind, which reads a row that no screen shows. In two thirds of the cases the device held
an older version of that page. The sync had reported it as changed and not sent it, since no learned query reads it.

The CPU time of three nodes before the changes, in percent of 52,000 samples:

| Part | % |
| --- | --- |
| SQL workers; the node's side of their jobs | 33.4; 8.8 |
| Request handling, routing and the runtime | 13.9 |
| Reply pages: reading, deltas, compression, revalidation | 10.7 |
| QUIC without the handshake | 8.1 |
| Raft, peers and the log | 7.8 |
| The handshake and the token | 6.2 |
| Decoding requests | 4.4 |
| Encoding and proposing commits | 4.0 |
| Storage and others | 2.7 |

## What each change gains by itself
| Change | Gain | Cost |
| --- | --- | --- |
| A sync adds the deltas of a few changed pages that no script has read | 11.1 to 9.2 scripts; 3.5% of the CPU | 6 more deltas, and about 20 ms on the first read |
| Deltas are byte ranges, and their frame is compressed as a whole | 13.7 to 13.1 KB down; 1.7% of the CPU, which is within the noise | |
| Equal reads are predicted at every second miss | 9.3 to 8.1 scripts; about 3% of the CPU, by subtraction | A later miss, in some wakes |
| **These three together** | **7.6%, 8.4% and 5.7% of the CPU, in three runs** | |
| A request stores each of its futures once. Its outer future had 27 KB, for a request of 600 bytes | Copies of it fell from 0.58% to 0.29% of the samples | |
| The endpoint receives and sends every 2 ms during a batch | p50 from 878 to 846 ms, p99 from 1,364 to 1,301 ms, in one run that also had the previous change | CPU +2.6% there; +1.3% and -0.8% with a switch. 0.6 datagrams |

One further run compared `a1908d29` with `000e999b`, which has all of these and other work: 1.63 and 1.56 ms per commit, or 3.9% less.
That is below the sum of the parts, and the cause is not known. The machine's load was 77, and the two builds did not exchange their cores.
Twice the load has no valid run.

The simulator's devices have predicted once in its setup, and wake once. So the load shows the best case of the third change.
A device that wakes often saves half of its predictions. One that restarts at each wake saves none, since it does not store what it has predicted.

**The tick was longer than believed.** [request-batches](request-batches.md) estimated 250 active connections per node at the morning's load, and a tick of 6 ms.
A wake starts requests for 1.6 s, so a node has about 470, and a tick of 21 ms (calculated). A reply waited for the end of its batch, up to 16 ms, and a
request that arrived meanwhile waited for the next tick. A write's round trip fell from 382 to 360 ms, which is its time without a tick.

## Options that were not adopted
| Option | Why not |
| --- | --- |
| A `checked` write that carries its page deltas | It needs `write` access, and the workload's devices have `submit`. A third of their local runs also skip index pages, so their pages are no database |
| Skipping a learned query whose pages are unchanged | The device's own writes change a page of both queries in every wake |
| Scripts that stay encoded from the request to the worker | The node reads each script, for its row check and its limits. The worker would decode tagged fields, which is slower than its present format |
| Scripts named by hash | The SQL text is one allocation per statement. The cost of decoding is in parameters and expectations, which differ each time |
| One job for all scripts of a request | After these changes a wake has about 2 scripts that could share a job, at 0.4% each |
| Refreshing pages also in a sync that follows a write | Built. A continuous writer downloaded 33 to 41 KB instead of 29 |
| Choosing the filter's stride by 32 counters, or from a sample | Built. The exact form ran 1.6 times the instructions. The samples' timings were within the machine's noise |
| Sending a sync's pages before its lease is committed | Not built. It would save about 25 ms, but a leader that is cut off would then answer, and so end the device's hedge |
| Fewer datagrams | Not built. All QUIC work after the handshake is 8%, and half of the 45 datagrams are copies or parity that share a system call |

## Wrong guesses
- I expected the refreshed pages to gain 12%, from the scripts that they save. But a delta costs about 30 µs with its two page reads, and a device uses
  only one of the six. The node cannot tell which one. A device that listed the pages without which its writes cannot run would save about 3% more.
- I expected refreshed pages to end most misses of `read_job`. They fell from 35% to 30% of wakes. Most are of a leaf that is new since the last wake.

## What remains
**CPU.** By the profile, the four writes are about 45% of a wake, the first sync 20%, and the handshake 8%. None of those can be left out, so removing all other
work would gain a quarter. The floor of 0.42 ms assumes code and data in the processor's caches, and the profile's steps take three to four times as long.
So the rest must come from the layout of the code, such as by profile-guided optimization, or from longer batches, which cost latency.

**The p99.** This follows [the last breakdown at scale 1](../results/results-wake-0.2.md). There, it is the 403rd slowest wake. About 120 of those are continuous writers, whose first write is issued more than 0.94 s after
their wake. The others need three round trips (1.17 to 1.23 s) and then have a loss, a conflict or a long sync. The largest group is the 1,615 warm devices of
the largest volume, whose sync downloads for 150 ms. Returning their rows first would break an offline promise ([early-rows](early-rows.md)).
