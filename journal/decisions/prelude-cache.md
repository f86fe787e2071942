# A cache of preludes, and writes before fetches

## Problem

The `largest` groups of `national.toml` offer one volume 600 commits/s. Their only run at scale 1 had given 170 commits/s and 70,416 unresolved writes
([volume-admission.md](volume-admission.md)). The guess was that the serial path, which has 1.67 ms for each commit, was the limit. That was wrong.

Commit `8f9a9350` with temporary counters ran on a quiet 32-core VM. Each row is one run. The shorter ones have the same rates.

| Cores of each node | Length | Commits/s | Unresolved | The serial path is busy | SQL runs per commit | Of those, in preludes |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 210 s | 597 | 0 | 56% | 9.0 | 0.9 |
| 4 | 50 s | 616 | 0 | 65% | 6.1 | 1.3 |
| 2, on a slower VM | 50 s | 94 | 16,203 | 18% | 13.1 | 8.1 |
| Shared, at a load average above 100 | 40 s | 87 | 43, after 60 s more | | 28 | |

So the volume holds its rate while the leader has enough CPU time, and collapses if it has not. In the collapse, 176 to 305 fetches per second ran
for about 90 commits. Each fetch replays the device's unsynced writes, up to 64. Writes are deferred and fetches are not, so a deferral lengthens
the preludes, and those take the time of the writes. The simulation's workload `backlog` had no reads, and so missed that loop.

## Roofline

The first row's work for each second:

| Work | Count | Wall time of each, ms | Sum, ms |
| --- | --- | --- | --- |
| Turns that commit, with their run on the head | 597 | 0.92 | 551 |
| Recordings on a device's snapshot | 342 | 1.68 | 576 |
| Writes of preludes | 540 | 0.93 | 502 |
| Reads for syncs and fetches | 3,867 | 0.27 | 1,036 |

The serial path would allow about 1,080 commits/s. Its SQL takes 0.63 ms. No turn missed a page or repeated a row check at a rate above 0.05 per second.
Reservations were as rare, and the batch writers held the turn in a pool worker for 1 ms per second. So none of those suspects matters.

The limit is the leader's CPU time. All servers took 5.3 cores, and the leader about 4.2 of them, or 7 ms for each commit. It sent 22,000 pages per second.
A profile at half of that load was flat: copying had 5% of the node's samples and 12% of the workers', and no other function had more than 5%.

## Options

| Option | Verdict |
| --- | --- |
| Keep each device's changed pages whole | An estimated 200 KB for each device, and a fetch and a recording need different prefixes. Not built |
| **Keep each write's changes as deltas** | Chosen. All prefixes share them |
| Name a state by its scripts | After an eviction, a second run would have to give the same bytes. A hash of the changes needs no such assumption |
| Defer fetches as writes are | The first read of a wake would cost another round trip. Not built |
| Serve all writes before all fetches | Writes in overload would starve the reads. Not built |
| **Let requests overtake a fetch by 1 s for each write of its prelude** | Chosen. Only devices with a backlog wait, and only on a saturated volume |

A step that a fetch has made serves no recording, since a fetch runs with other limits. A recording's step serves both.

## Gain of each change

The `largest` groups on nodes with two cores, which is about half of what they need. The two runs of each pair ran side by side, once.

| Build | Variant | Commits/s | Prelude writes run; found in the cache, per second | Commits/s in the minute after the load |
| --- | --- | --- | --- | --- |
| Release | Neither change | 94 | 776; 0 | 48 to 116 |
| Release | The cache | 111 | 308; 684 | 120 to 244 |
| Opt-level 1, 1.6 million rows | The cache | 163 | Not counted; 704 | |
| Opt-level 1, 1.6 million rows | Also the fetches' slack | 202 | Not counted; 241 | |

With both, a commit took 5.9 SQL runs, which is no more than without overload.

`overload.py volume` has no reads. Release builds ran side by side, once, on a VM whose host withheld CPU time. Every load exceeded the capacity.

| Variant | 900 writers at 600; 750; 2,000 writes/s | SQL runs per commit at 2,000 | 3,000 writers at 2,000 writes/s |
| --- | --- | --- | --- |
| No cache | 256; 264; 232 | 4.4 | 208 |
| **The cache** | 266; 269; 258 | 3.3 | 220 |
| Also 32 preludes for each write instead of 4, before the device records by itself | 268; 284; 261 | 3.3 | 224 |
| Also a sync only from a prelude of 4 writes on | 281; 272; 227 | 3.3 | |

The last two variants each change one constant of the device. Their gains are within the noise, so they were not kept.
At 2,000 writes/s the simulator lagged by up to 3 s with 900 writers.

## Overload on the final code

`overload.py volume --duration-s 20`, release builds, one run each. Four to six runs shared a machine, and each had three cores for its simulator.
The two builds did not alternate, and ran 40 minutes apart.

| Build | Writers | Offered writes/s | Commits/s: at the devices; at the node | Refused writes/s | SQL runs per commit | Longest wait, s | Simulator's lag, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `8f9a9350` | 900 | 500 | 494; 494 | 93 | 2.7 | 2.2 | 2 |
| `8f9a9350` | 900 | 600 | 476; 479 | 122 | 3.0 | 8.3 | 2 |
| `8f9a9350` | 900 | 1,500 | 314; 386 | 213 | 3.9 | 24 | 37 |
| `b893e608` | 900 | 600 | 588; 591 | 114 | 2.5 | 3.5 | 9 |
| `b893e608` | 900 | 1,600 | 328; 388 | 263 | 3.1 | 27 | 248 |
| `b893e608` | 3,000 | 600 | 540; 545 | 99 | 2.3 | 5.6 | 6 |
| `b893e608` | 3,000 | 1,600 | 391; 415 | 135 | 2.6 | 31 | 12 |

**The target of 90% is missed:** 900 writers keep 56%, and 3,000 keep 72%. The earlier build kept 64% in this setup, and 81% in that of
[volume-admission.md](volume-admission.md#results). The capacity rose, and the rate in overload hardly did. So preludes were not the main loss of this workload.

With 900 writers, the node refused two writes for every three commits. The devices also saw 15% fewer commits than the node made, which was not traced.
With 3,000, the node deferred 433 requests per second, and each costs a request's decoding and a reply.

The other scenarios ran on `b893e608`, side by side, at a load average of 50 to 130.

| Scenario | Result |
| --- | --- |
| `collapse.py`, three runs | 0.99, 0.99 and 0.98. The trials with conflicts ended with 138 to 724 unresolved writes, and were still catching up |
| `wakes`, with a burst of 12 s | 177 completed per second at 242 offered, and 174 at 530. The p99 was normal after 4 s. No load below the capacity ran, so the highest rate may be above 177 |
| `neighbors` | Over 1% of the neighbours' writes were unfinished after the drain of 1 s, so their p99 was infinite. The simulator had four cores and lagged by 1.3 s, which makes that run invalid |
| `queued.toml` at scale 0.05 for 25 s, alternating | p99 to the first acknowledgement: 854 and 776 ms, against 1,039, 825 and 780 ms for `8f9a9350` |

## Tests

The simulation's `backlog` workload now reads 40 missing rows behind 12 unsynced writes. It permits 156 SQL runs, and requires at least 336 runs and cache hits together.
A run of the `largest` groups at scale 0.06 with `--history`, two killed nodes and three other faults had no violation in 4,964 commits.

## Left open

- **Syncs are most of the leader's work.** The server records 57% of the writes, because they lack a page. Such a write carries a sync if the device also reads.
  The sync runs all learned queries, and moves the device past hundreds of commits, so its next write lacks a page again. A reply that had the write's own pages on the old
  snapshot would end that loop.
- **A run on an old snapshot costs more than twice one on the head.** A worker asked the node for 9,800 pages per second, which shared memory lacked for that snapshot.
- **Conflicts grow with latency.** A queued write keeps its snapshot, so in overload more writes conflict, and each also refuses its dependents.
