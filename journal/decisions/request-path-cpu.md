# The node's CPU time outside its SQL workers

## Problem
Release 0.3.0 took 3.4 to 3.9 ms of server CPU per commit on `morning.toml`, and 0.2.0 took 1.2 to 1.35 ms. The target is a fifth of 0.3.0's figure.
Round trips to the SQL workers and schema parsing were the largest parts, and have decisions of their own. This file covers the rest.

A profile of 0.3.0 at scale 0.2, on a busy 2.1 GHz machine, gave these µs per commit. The floor is the work that a wake needs, timed with cold caches.

| Activity | 0.3.0 | Floor | Proposed change, and its estimated gain |
| --- | --- | --- | --- |
| Round trips to workers | 1,045 | 30 | Shared memory: 885 |
| Connections, schema parsing, compilation | 342 | 0 | A shared connection: 370 to 900, measured |
| SQLite and the runner | 499 | 55 | Fewer scripts: 250. Page deltas with a `checked` write, which then needs no SQL: 200 |
| Request handling, decoding, Tokio | 508 | 30 | Lazy decoding, SQL by hash, smaller futures: 280 |
| Raft, peers, log | 479 | 20 | |
| QUIC and UDP | 330 | 55 | Batched calls, fewer datagrams: 140 |
| Flush, compaction, stores | 236 | 65 | Forward deltas, and no flush at each checkpoint: 100 |
| Reply deltas; page reconstruction | 141; 125 | 40; 15 | |
| Handshake and token | 125 | 60 | |
| Apply; commit encoding | 105; 65 | 10; 35 | |
| **Total** | **4,000** | **415** | Profile-guided optimization: 10 to 15% |

## Method
The *small load* is the wake of `morning.toml` on 1,500 volumes of up to 20,000 rows and one of 400,000: 10,500 wakes in 16 s, which is 2,800 commits/s.
`benchmarks/measure.py` ran it on three nodes with four cores each, on an otherwise idle 32-core VM. Profiles are from a quarter of that load on a
busy machine, before shared memory.

The profile was flat. Outside the workers and their round trips, these were the largest parts, in percent of all samples of one node:

| Part | % |
| --- | --- |
| `sendmsg` | 3.3 |
| Decoding requests (from a run with three nodes); counting their size | 2.9; 0.7 |
| The handshake's cryptography | 2.3 |
| zstd: whole pages, reply deltas, requests, flushes | 0.6, 0.5, 0.5, 0.5 |
| Building QUIC packets | 1.5 |

## What each change gains by itself
| Change | Gain |
| --- | --- |
| A write's conditional prefetch travels as a byte string, and is decoded only after a refusal | Decoding, counting and dropping a request: 131,000 to 45,000 instructions, for 5 more bytes |
| One-byte CBOR headers bypass minicbor's general functions | 4% of those instructions |
| A copy or parity joins the preceding datagram's system call, by segmentation offload | 1,377 to 1,186 `sendmsg` calls in a run of 21 wakes with its setup, against 0.3.0. Only the change's direction is established by that |
| A draining connection no longer keeps an expired deadline | Not measured. In an overloaded node, the endpoint's loop ran such a connection in every round, for up to three probe timeouts |

Callgrind counted the instructions, for a synthetic request of 2.2 KB with the shape of the workload's. The prefetch was 60% of a real write's request:
three learned scripts with 13 statements. About 1% of writes are refused.

**Together, the first three are below the noise of a whole run.** Three alternating pairs of the small load, in ms per commit:

| Pair | Before | After | Time that the VM waited for its host, s |
| --- | --- | --- | --- |
| 1 | 1.75 | 1.57 | 0.5; 0.4 |
| 2 | 1.62 | 1.90 | 0.5; 12.7 |
| 3 | 1.85 | 1.84 | 3.8; 8.7 |

The profile predicts 2 to 3%. The p50 of a wake was 863 to 868 ms in all six runs, with 23.4 datagrams down and 23.1 up.

## Options that were not adopted
| Option | Why not |
| --- | --- |
| Fat LTO with one codegen unit | The build of `lazypage` alone had not ended after 8 minutes, against 3.4 for the default with the simulator. It gained 3% in [node-runtime](node-runtime.md) |
| A log period of 32 ms while nearly all clients are over 160 ms away | Built, as the commit "Double the log's period while nearly all clients are distant", and removed without a measurement. The period saved 4.7% in [raft-cpu](raft-cpu.md). It adds 16 ms to a wake (calculated) and no capacity, since a node above 60% CPU already has 64 ms |
| A longer tick of the endpoint | The same trade: 11 to 13% in [request-batches](request-batches.md), for a later reply |
| `sendmmsg` | The network stack takes a send's time, and not the entry into the kernel |
| Skipping a learned query whose pages are unchanged | Not built. A device that is 40 commits behind probably has a changed page in each query |
| Ending predictions that keep exceeding their limit | Not built. The first script that exceeds it already ends them, and all fetches took 4% of the samples |
| Forward deltas in layers; checkpoints without a flush | Not built. The storage threads took 2 to 4% at the small load. At scale 1 they take more, so this needs a profile there |

## Wrong guesses
- I expected the tagged format to explain the reported 8 to 11%. Requests and commands together take about 4% to decode, and the decoder's
  profile is flat too. Most of a request's cost was data that nobody read.
- A profile of three nodes at a quarter of the load has 10% in thread wake-ups. Such a node has no tick, so that share says little about the peak.

## Distance to the roofline
The quietest run of the small load, at commit `7da9ce81`, in µs per commit:

| Threads | User | Kernel | Context switches | Floor |
| --- | --- | --- | --- | --- |
| The QUIC endpoint, with the requests of its rounds | 422 | 103 | 1.9 | 235, with the next row |
| Requests that left their round | 240 | 61 | 2.8 | |
| SQL workers | 391 | 55 | 3.4 | 85 |
| Raft, peers and the log, with applying | 126 | 42 | 1.2 | 30 |
| Storage | 29 | 3 | 0.1 | 65, with compaction and the stores |

That is about 1.5 ms, or 3.6 times the floor of 415 µs. No function has more than 5%, so further local changes gain about 1% each.
Three larger steps remain. A `checked` write could carry its page deltas, which removes most SQL runs. A connection could name its learned
scripts by hash, from the request to the worker's compiled statement. Releases could be built with `benchmarks/build-with-pgo.sh`.

## The whole morning at scale 1

With shared pages, shared schemas and these changes together, commit cfc5f0a2 takes 1.91 to 2.17 ms per commit, and 0.3.0 takes 3.37 to 4.61
([later runs](worker-cpu.md#the-whole-morning-at-scale-1)). The medians' ratio is 0.60, against a goal of 0.20, and the floor of 0.42 ms is
a fifth of today's figure. Release 0.2.0, at 1.17 to 1.35 ms, is still faster. The changes were not measured apart at this scale.
