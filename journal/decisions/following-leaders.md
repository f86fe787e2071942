# Devices follow a moved leader

## Problem
At [full size](../results/full-size-0.4/full-size.md), 35% to 49% of all requests were forwarded. A device stored the leader that a `Route` frame named, but kept its
connection for 12 calls, which is more than a wake has. So a moved leader cost every request of each device's next wake, and so did a hedge that won.

The hints themselves are right. With unmoved leaders, `national.toml` at scale 0.008 forwarded 74 of 9,970 requests, cold devices included: 35 by the standby, which gets
the hedges, and 30 by other nodes. The full-size runs had no such counters, so their share of hedges is unknown.

## Limit
A sleeping device cannot know of a move, so one of a wake's five requests is forwarded. Clearing the largest database's node moves 7 to 14 of 48 shards,
which gives 2.5% to 5% of all requests (calculated). With two forwards for each wake, the target of 5% would be out of reach.

## Options
The transport's `wake` example, bad link, 2,000 wakes with three exchanges, two runs of each row with a first flight, on a busy machine. Its forwarder answers by itself,
so the first row is also a wake that never follows. CPU time is that of the servers' QUIC threads.

| Design | Forwarded | p50; p99, ms | KB down; up | µs per wake |
| --- | --- | --- | --- | --- |
| Keep the connection | All | 1,014; 1,088 | 9.6; 5.1 | 1,140 to 1,148 |
| **The next write goes to the leader in a first flight** | 1 | 1,076; 1,148 | 12.2; 9.4 | 1,338 to 1,400 |
| No key: keep the connection | All | 1,346; 1,392 | 9.6; 5.3 | 1,005 |
| **No key: a handshake beside the next call** | 2 or 3 (calculated) | 1,373; 1,449 | 12.2; 8.1 | 1,183 |

So following adds no round trip. It adds 60 ms for the handshake's bytes, and 0.2 to 0.4 ms of server CPU time. A wake of six exchanges took 150 ms longer
(2,114 against 1,951), probably because the example's later requests repeat the bytes of its first one, which the new connection has not kept.

Only a write goes in the first flight, because its caller waits for a short outcome. A node sends a new address at most three times what it has received, so a fetch
could stall for a round trip. Such a call keeps its connection, and the handshake runs beside it. A cold device therefore makes two or three forwarded requests.

The second handshake must not count as a new wake, or an overloaded leader would refuse a wake that it has admitted. The client marks it in its connection id. That mark is
not authenticated, so a node admits one such handshake for each forwarded request that it has served. If a leader refuses it or is unreachable, as one of 0.4.0 may,
that one write loses a round trip, and later attempts run in the background.

## On real processes
`national.toml` at scale 0.008, `checked`, 2,000 wakes in 38 s on one shard. Its leader was drained after the setup, so every stored hint was outdated.
One pair of runs side by side, on a machine with a load of 120.

| | Before | After |
| --- | --- | --- |
| Forwarded, of 10,500 requests | 8,257 | 2,500 |
| CPU s of the former leader; of the new one; of all nodes | 10.8; 31.5; 52.7 | 7.3; 36.8; 54.9 |
| A warm wake to its first acknowledgement: p50; p99, ms | 1,268; 2,089 | 1,297; 2,204 |

**For a wake of five requests, following saves no CPU time in total.** It takes a third of the work off the former leader, which is the node that was overloaded.

## The cost of a forward
On a node that only forwarded, the QUIC threads had 73% of the samples and the peer connections 25%. No function of the product had more than 1%, and context switches had 15%.
So "five cores for almost no shard" were mostly the devices' connections, which only a right hint moves.

Joining the ready frames of a reply into one peer message, with the end of the stream, gained nothing. The forwarder's context switches fell by 11%, and so did those
of the followers, which it does not affect. It was dropped.

## Not done
The browser client ignores `Route`. Devices of 0.4.0 follow only in their next wake, or after 12 calls.
