# One loop for each QUIC socket

## Problem
Each connection had a driver task, an accepting task and a timer. A wake has about 16 datagrams in and 25 timer expiries, and each
woke a thread that then ran cold code. An earlier experiment with a 32 ms tick had saved 19% of a node's CPU.

## Design
One task owns a socket and the drivers of all its connections. Timers are one ordered set, and writers put a connection's handle
into an inbox. A client uses the same loop for its one connection. A node has one socket for every four cores, not one per core.

While the tick is on, the socket is removed from the runtime's poller. Not waiting for it is not enough: an edge-triggered `epoll`
wakes a thread at every datagram, whether or not a task waits.

| What sets the tick | Why not |
| --- | --- |
| The datagram rate | One nearby client in a closed loop has a high rate, and would be slowed down on an idle node |
| The shortest round trip of any client | One edge server would turn batching off at peak |
| **The number of connections that received something in 500 ms** | Chosen. None below 40, and the maximum from 320 |

`sendmmsg` was not built. It would save the entry into the kernel, but not the network stack, which is where a send's time goes.

## Results
Three 4-core VMs, `script` mode, the wake of `morning.toml` on 1,500 small volumes at 2,000 commits/s, bad link. Each run had a new
cluster, and the variants alternated. Figures are in the order of the runs.

| Variant | Node CPU per commit, ms | Wake p50, ms |
| --- | --- | --- |
| A task per connection | 2.39, 2.41, 2.49 | 1,404, 1,420, 1,465 |
| The loop, no tick | 2.30, 2.31, 2.45 | 1,408, 1,405, 1,465 |
| The loop, 8 ms | 2.24, 2.09 | 1,446, 1,437 |
| The loop, 16 ms | 2.29, 1.92 | 1,492, 1,470 |

The loop saves about 3% by itself, and the 8 ms tick about 6% more. The VMs' speed varied by as much between runs, so 16 ms cannot
be told from 8 ms in CPU. It costs twice the latency, so the default became 8 ms, which adds about 35 ms to a wake on a busy node.
The tick has since been changed, and requests run in the loop: [request-batches.md](request-batches.md).

**The guess was too high.** I expected 15 to 20%. A profile afterwards had QUIC and its cryptography at 9% of the node. Most of the
rest is cache misses in page lookups, the allocator and SQLite, which a batch of requests for different volumes does not avoid.

## Noticed
AWS-LC seeds its generator from CPU jitter at first use, which is visible in the profile of every short-lived client process. It is a
build-time option of `aws-lc-sys`, which an environment variable selects. `handshake-randomness.md` removes that cost.
