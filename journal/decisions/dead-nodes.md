# A dead node at the start of a wake

## Problem
A sleeping device cannot know that its leader has failed. With one of six nodes cut off, every second still had a p99 of 2.9 s, against 1.85 s.
The second handshake started after 2 round trips + 200 ms, or after 500 ms if no round trip was known. A restart lost both the round trip and the
leader. Every device also moved to the same next endpoint, and a new device went to a random one, which forwarded its requests.

## Options
The method is that of [first-flight](first-flight.md): the bad link, the network alone, one of three nodes silent, 3,000 wakes, the worst of three
runs. Times are p50 / p99 in ms. Handshakes and requests are those that live nodes handle, and bytes omit those sent to the dead node.
These runs had a margin of 30 ms, and predate the last correction in that journal.

| Design, short wake | Healthy | One node dead | Healthy: handshakes, requests | Healthy: KB down, up |
| --- | --- | --- | --- | --- |
| Hedge at 500 ms, no first flight | 1,346 / 1,397 | 1,355 / 1,890 | 1.00, 3.00 | 9.6, 5.3 |
| Hedge by the remembered round trip, no first flight | 1,347 / 1,393 | 1,353 / 1,813 | 1.00, 3.00 | 9.6, 5.3 |
| Hedge at 500 ms, with the request | 1,012 / 1,098 | 1,018 / 1,595 | 1.00, 3.00 | 9.6, 5.1 |
| **Hedge by the remembered round trip, with the request** | 1,012 / 1,155 | 1,016 / 1,519 | 1.02, 3.02 | 9.7, 5.2 |
| Race two nodes | 1,032 / 1,170 | 1,022 / 1,167 | 2.00, 4.00 | 14.8, 10.8 |

| Design, rows-first wake | Healthy | One node dead | Healthy: handshakes, requests | Healthy: KB down, up |
| --- | --- | --- | --- | --- |
| **Hedge** | 1,062 / 1,201 | 1,086 / 1,590 | 1.00, 3.00 | 48.9, 11.2 |
| Race two nodes | 1,348 / 1,658 | 1,087 / 1,520 | 2.00, 4.00 | 74.0, 22.4 |

The race hides a dead node from a short wake. But every healthy wake then pays for a second handshake and a forwarded copy of its sync, and a long
reply arrives twice: 290 ms at p50 and 460 ms at p99. It remains available as `connect_hedge_delay = 0`.

A third design was calculated and not built: a standby flight, which the second node drops unread unless it knows that the first is down. A dead node
would cost about 150 ms. But every wake would send 2.4 KB more, and the standby would need its own copies and padding to move the p99, on an
uplink that the first flight's already fill.

## Decision
The hedge starts after 9/8 of the remembered round trip + 55 ms, and carries the request. Nothing earlier than a round trip can tell a dead node from a
live one, so 348 of its 446 ms are the limit of any hedge. A device pays that once, since it stores the new leader.

| Margin, final build | Short wake: healthy p99 | One node dead | Rows-first: healthy p99 | One node dead |
| --- | --- | --- | --- | --- |
| 30 ms | 1,080 | 1,505 | 1,213 | 1,608 |
| **55 ms** | 1,083 | 1,530 | 1,196 | 1,640 |

The example favours 30 ms. I kept 55 ms because its servers answer at once, while a busy node sends its handshake and the copy up to 24 ms late
each, and a needless hedge adds load exactly then. That reason was not measured.

A new device gets each shard's leader and successor in `hints`, so its first flight goes to the leader and its hedge to the node that will take over.
Endpoints without a hint are tried in a random order.

## Refusals
At ten times capacity, refusals took 60% of a node, at about 100 µs per attempt, and first flights added datagrams to each. A native client is now
refused by its packet header, with a Version Negotiation packet that states a delay, before any key is derived. Its copies cost one lookup.
Its retry goes to the same node, without a request, padding or an early hedge.
