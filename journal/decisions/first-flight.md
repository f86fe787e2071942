# A request in the first flight

## Problem
The first of a wake's four round trips carried only the handshake: 348 ms on the bad link. [wake-round-trips](wake-round-trips.md) had
calculated the gain and built nothing. The conditions: it survives a restart of the application, works on any node, serves a device that has
never connected, and is safe against replay. [security.md](../../docs/operating/security.md#a-request-in-the-first-flight) states the result.

## Options
| Option | Result |
| --- | --- |
| TLS early data | Impossible with rustls 0.23.49. `Tls13ClientSessionValue` has no public constructor or codec, so a ticket dies with its process. A server accepts early data only if its ticketer is off (`server/tls13.rs`), so only the node that stored the session can. A new device has no ticket |
| A sealed request in datagrams beside QUIC | Not built. It needs its own fragmentation, retransmission and flow control, and cannot fill the ClientHello's padding |
| **HPKE delivers a secret, from which QUIC's 0-RTT keys are derived** | Chosen. quinn then handles streams, loss, Retry and rejection. One mechanism serves new and returning devices, since every handshake carries the current key |

The derivation is RFC 9001's for Initial packets, applied to the secret and the hash of the ClientHello. Without that hash, anyone could attach
a recorded request to a handshake of their own and read the reply. HPKE's exporter would save 48 bytes, but rustls does not expose it.
quinn's TLS session cannot add a transport parameter, so `first_flight/session.rs` replaces it.

| Where the private keys live | Why not |
| --- | --- |
| Derived from a seed in the key directory | Every copy of the directory can derive every key, so nothing is ever erased |
| The metadata group's log | Logs, checkpoints and backups outlive 7 days |
| One key per node | A device behind a load balancer does not know its node, and each restart costs all devices a round trip |
| **In memory only, copied between nodes** | Chosen. A stop of all nodes costs each device one ordinary handshake |

## Replay
A node remembers the flights of the last minute, and refuses older ones. Binding a flight to one node would have ended replay altogether,
but fails behind a proxy. So each other node may run it once, and the request itself must be harmless then.

Writes were: an id has one outcome. Tickets are not, so they never go early. Leases nearly were. A duplicate sync at a newer head added a
second hold to the same lease id, because a hedge needs that. A sync from a first flight is now refused in that case, by the shard's state
machine, and the client repeats it after the handshake. A released id is remembered for 2 minutes, which sets the window of 2 × 30 s.

**Review.** A second engineer reviewed the design before it was built, and the code afterwards, and found no break of the conditions. The first
review replaced my wall-clock timestamp by the key's monotonic age: a node whose clock went back would have accepted an old flight after its
lease was forgotten. It also asked that a full replay set refuse and not forget, and that `post_quantum` send no first flight. Two remarks remain
as documented limits: the buffers that copy a key are not overwritten, and a restarted node may accept a flight a second time within its minute.

## Method
The transport's `wake` example, as in [lossy-links](lossy-links.md): the network alone, with servers that answer at once and no write mode.
A development build on an 8-core VM, four variants at a time, 3,000 wakes per run (2,000 on other links), three runs. Each cell is the worst run, in ms.

| Wake | Exchanges (bytes up, down) |
| --- | --- |
| short | (1,000, 2,000), (500, 2,000), (700, 100) |
| outcomes | (2,500, 500), like ten queued writes |
| warm | (1,000, 16,000), (1,000, 2,000), (1,000, 1,000) |
| rows-first | (600, 25,000), (500, 10,000), (700, 100). The next call waits only for a reply's first 1,200 bytes |

## Each change by itself
Bad link. Rows marked * predate the last correction under "Wrong guesses".

| Wake | Variant | p50 | p99 | KB down, up |
| --- | --- | --- | --- | --- |
| short | No first flight* | 1,347 | 1,393 | 9.6, 5.3 |
| short | **Default** | 1,019 | 1,083 | 9.6, 5.1 |
| short | A new device, with `hints`* | 1,012 | 1,098 | 9.6, 5.1 |
| short | A key that the nodes do not have* | 1,348 | 1,403 | 9.6, 7.3 |
| short | No copies of the flight* | 1,010 | 1,703 | 8.5, 2.4 |
| outcomes | No first flight* | 750 | 792 | 5.4, 7.8 |
| outcomes | **Default** | 412 | 515 | 3.8, 6.9 |
| outcomes | A key that the nodes do not have* | 750 | 851 | 5.4, 11.8 |
| warm | No first flight* | 1,483 | 1,542 | 30.1, 5.5 |
| warm | No padding* | 1,414 | 1,708 | 31.3, 5.5 |
| warm | **Default** | 1,242 | 1,336 | 29.2, 11.6 |
| rows-first | Neither a first flight nor parity for the head* | 1,345 | 1,568 | 52.3, 5.3 |
| rows-first | No padding* | 1,188 | 1,312 | 50.7, 5.1 |
| rows-first | No parity for the head* | 1,062 | 1,446 | 50.5, 11.5 |
| rows-first | **Default** | 1,072 | 1,196 | 49.0, 11.2 |

| Link, short wake* | No first flight: p50 / p99 | Default |
| --- | --- | --- |
| Good | 219 / 224 | 164 / 186 |
| Slow | 2,923 / 3,612 | 2,294 / 3,093 |
| Bad with 8% loss | 1,352 / 2,510 | 1,018 / 2,149 |
| Bad with bursts of 3 losses | 1,346 / 2,597 to 3,522 | 1,008 / 2,512 to 2,998 |

**The limit of three.** For a reply of 16 KB it leaves 70 of the 340 ms at p50, and the p99 is no better than without a first flight: the
rest of the reply waits for the client's Finished. But the uplink is idle for that round trip, and 3 × 256 kbit/s is 77% of the downlink.
So the client keeps sending copies if its caller expects a long reply. That recovers 240 ms for 6 KB up. The copies are paced over one remembered
round trip, so they stop early on a fast link, and do not delay the second flight on a slow one. Bulk requests never go early, so a photo's upload has none.

**Address validation adds nothing here.** A `NEW_TOKEN` token proves only the address at which it was received, and that changes between wakes.
A Retry costs the round trip that is to be saved. Tokens would help a device that keeps its address, and were not built.

**Loss.** Parity cannot repair a first flight, since a node drops 0-RTT packets that precede their ClientHello, so the whole flight is copied.
The node keeps room under the limit for its reply's parity. A long reply's first three datagrams get a parity row of their own, because
the caller waits only for those. No single loss costs a round trip: a test drops each datagram in turn, and never lets the handshake finish.

**An expired key** costs nothing, because the device drops it by its own clock. A key that the nodes have lost, after a restart of all of them,
costs nothing at p50 on the bad link and up to 60 ms at p99. A new device on the slow link then loses 550 ms at p50 (3,485 against 2,934),
because its needless hedge at 500 ms also carries the request.

## Server CPU
The same example with a morning's six requests, at 250 wakes/s. Variants of one comparison ran side by side. Figures are µs per wake, in the order of the runs.

| Variant | µs | Datagrams down + up |
| --- | --- | --- |
| No first flight | 1,239, 1,318, 1,228 | 16.1 + 16.0 |
| First flight, with Finished sent at once | 1,378, 1,484, 1,390 | 18.2 + 19.1 |
| Finished waits up to 60 ms for the second request (kept) | 1,362, 1,453, 1,357 | 17.3 + 17.2 |

| Variant, in a second comparison | Mean of four runs, µs |
| --- | --- |
| No first flight | 1,301 |
| First flight | 1,430 |
| And a complete short reply gets its parity in the same round (kept) | 1,401 |
| And one `sendmsg` carries a datagram and its copy, by segmentation offload (dropped: 1% for a special case) | 1,383 |

A first flight thus costs about 100 µs per wake, which is mostly one more X25519 exchange. That is 1.1% of release 0.1.0's 8.7 ms per wake, and 2.6% of
the target of 3.8 ms. The rest of the profile is flat: the kernel has 21%, `malloc` and `free` 12%, and no function above 4.5%.
Half of the datagrams are copies or parity, which the p99 needs. The second lookup of each request's token is gone; both together were 0.9% of a node.

## Wrong guesses
- I reserved room for parity out of the bytes received so far. After one datagram that left nothing for the reply. A node now counts on the
  copies that every client sends.
- quinn does not record the number of a connection's first packet, so it acknowledged the first copy in a new Initial packet, in front of reply data.
  A client that had lost the handshake then discarded that data. Only the test that drops each datagram found it.
- The p99 of the short wake was 1,155 with a remembered round trip and 1,098 without. I blamed the hedge's margin and raised it, which gave 1,177.
  The cause was the node: it waited 75 ms for further copies before it sent parity, even when the limit held nothing back.

## On a real cluster
`morning.toml` at scale 1, `checked`, three 4-core servers, a build from before the parity for a reply's head, one run each in this order.

| Devices | p50 / p99, ms | Node CPU per commit, ms |
| --- | --- | --- |
| With keys, just after a restart | 1,244 / 1,734 | 1.75 |
| Without keys | 1,552 / 1,887 | 1.65 |
| With keys, on VMs that lost 0.35 cores to their host | 1,301 / 1,915 | 1.97 |

The runs differ by more than the limit of 5% on CPU, so they neither show nor refute it. About 0.3% of all requests still stall for 1.2 s. The
example's p99.9 has such stalls too, with and without a first flight. They were not traced.
