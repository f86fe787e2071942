# The tail of a wake on a lossy link

## Problem
A wake is a handshake and a few sequential exchanges, about 30 data packets in all. At 2% loss, nearly half of all wakes
lose one. A loss in the middle of a flight costs a round trip. A loss at its end costs QUIC's probe timeout, which is about
three round trips on a new connection, because the RTT variance starts at half the RTT. With quinn's defaults, p99 was
3.5 s for a wake whose physical limit is 1.5 s.

The figures here predate [datagrams-per-wake](datagrams-per-wake.md), which changed the PING, the repeats and the padding,
and [first-flight](first-flight.md) and [dead-nodes](dead-nodes.md), which removed a round trip and changed the hedge.

## Method
`cargo run --release -p lazypage-transport --example wake -- LINK WAKE DEVICE_COUNT VARIANT...`: real sockets and TLS, the
link emulator, three servers that answer at once, a full handshake per wake, every byte verified. It measures the network
alone. Unless noted: an otherwise idle 8-core VM running five variants at a time, one run per row, times in ms, bytes per
wake with IP headers.

| Wake | Exchanges (bytes up, down) | Limit on the bad link |
| --- | --- | --- |
| queued | (2,500, 12,000) | 831 |
| warm | (1,000, 16,000), (1,000, 2,000), (1,000, 1,000) | 1,506 |
| cold | (600, 5,000), (1,000, 60,000), (1,000, 8,000), (1,000, 1,000) | 2,288 |

The limit (roofline) is one round trip per exchange and one for the handshake, plus transmission time, with no loss.
"Stock" is our driver with the libraries' default parameters and every technique below turned off.

## Each technique by itself
Bad link, warm wake, 5,000 wakes per row, so p99.9 rests on five samples.

| Variant | p50 | p90 | p99 | p99.9 | KB down | KB up |
| --- | --- | --- | --- | --- | --- | --- |
| **Default** (worst of three runs per column) | 1,535 | 1,559 | 1,592 | 2,031 | 29.7 | 10.1 |
| Without parity | 1,533 | 1,925 | 2,423 | 2,861 | 22.0 | 5.6 |
| Without the copy of the ClientHello only | 1,532 | 1,554 | 2,070 | 2,092 | 29.6 | 8.9 |
| Initial windows of 12 KB, not 64 KB and 24 KB | 1,756 | 1,837 | 1,963 | 2,255 | 31.8 | 10.3 |
| With an ML-KEM key share | 1,609 | 1,643 | 2,147 | 2,538 | 31.0 | 12.7 |
| First request not in the handshake's padding | 1,567 | 1,597 | 1,627 | 2,010 | 29.6 | 11.2 |
| Without the PING after a flight | 1,532 | 1,558 | 1,595 | 2,469 | 29.3 | 9.9 |
| Without repeating short flights | 1,533 | 1,556 | 1,594 | 2,082 | 29.6 | 10.1 |
| Plain CUBIC | 1,532 | 1,562 | 1,589 | 2,071 | 29.6 | 10.1 |
| Initial RTT of 100 ms, not 333 ms | 1,597 | 1,626 | 1,667 | 2,024 | 33.4 | 13.9 |
| **Stock** | 1,869 | 2,751 | 3,549 | 4,477 | 23.7 | 9.6 |
| Stock with parity | 1,871 | 1,983 | 2,432 | 3,113 | 33.3 | 13.8 |
| Stock with a 64 KB server window | 1,643 | 2,685 | 3,652 | 4,478 | 23.6 | 9.7 |
| Stock without ML-KEM | 1,793 | 2,595 | 3,561 | 4,875 | 21.9 | 6.7 |

The default's p99 is 6% above the limit. About 25 ms of that is present with no loss at all (p50 1,530).

## Other wakes and links
p50 / p99, and KB down. 1,000 to 5,000 wakes per cell.

| Link, wake | Limit | Default | Without parity | Stock |
| --- | --- | --- | --- | --- |
| Bad, queued | 831 | 846 / 897, 19.6 | 845 / 1,700, 14.4 | 1,182 / 2,497, 16.2 |
| Bad, cold | 2,288 | 2,375 / 2,486, 99.7 | 2,538 / 3,470, 80.8 | 3,131 / 5,928, 82.3 |
| Bad with no loss, warm | 1,506 | 1,530 / 1,540, 29.0 | 1,530 / 1,535, 21.5 | 1,867 / 1,871, 22.6 |
| Bad with 8% loss, warm | 1,506 | 1,557 / 2,192, 31.5 | 1,932 / 3,630, 23.7 | 2,693 / 5,986, 27.0 |
| Bad with bursts of 3 losses, warm | 1,506 | 1,532 / 2,977, 29.7 | 1,532 / 3,956, 22.1 | 1,868 / 4,723, 23.4 |
| Bad with a 100 ms queue, cold | 2,288 | 2,634 / 2,735, 106.9 | | 3,236 / 6,313, 82.4 |
| Slow (600 ms, 256 and 64 kbit/s), warm | 3,609 | 3,825 / 4,023, 32.1 | 3,826 / 5,711, 23.4 | 4,559 / 8,542, 26.1 |
| Slow, cold | 6,091 | 7,041 / 7,311, 107.9 | 6,930 / 9,094, 82.3 | 7,688 / 13,048, 86.1 |
| Good (50 ms, 20 Mbit/s, 0.1% loss), warm | 215 | 228 / 250, 29.0 | 228 / 293, 21.5 | 279 / 413, 22.6 |

## Decisions
**Parity, not duplicates.** The first idea was to send every datagram of a small flight twice. That is right for one
datagram, and we do it. For 14 it would send 17 KB more, where three Reed-Solomon rows (3.7 KB) make the flight fail less
often: 0.03% against 0.6% (calculated). Parity is sent when the flight has left the bottleneck, so it uses time in which the
link would be idle, and p50 does not move. Its cost is bytes: 35% more down on a warm wake, also on a link that loses nothing,
since a new connection cannot know that yet. A bulk download gets it only at its end.

One more row per flight was tried on a busy machine (4,000 wakes): on the client only, p99.9 went from 2,172 to 1,942 for
4.7 KB more up; on both sides to 1,611 for 3.9 KB more down, and p99 under bursts from 3,606 to 2,943. p99 on the bad link
did not change, so the option was dropped.

**Our own driver on `quinn-proto`.** quinn's driver transmits the client's second handshake flight, padded to 1,200 bytes,
before the application learns that it may write: 35 ms of uplink. A wrapper around its socket could have added parity, but
cannot tell data from acknowledgements, and does not know the RTT or the window. quinn also discards 1-RTT packets that
arrive before the client's Finished, and records their numbers as seen, so a repaired Finished would not have saved the
request behind it. The driver holds such packets back. The protocol state machine is still quinn's.

**Bursts are the weak case.** A burst takes a datagram and its copy together. The PING and the repeat of a short flight are
each worth about 600 ms at p99 there (3,537 and 3,611 without, against 2,977), and nothing at p99 under independent loss.
p99 remains twice the limit. The emulator counts a burst in packets, not in time, so waiting does not escape it as it would
on a radio; we did not tune for that.

**Initial window.** Cold wake, p50 / p99 by the server's window: 12 KB 2,747 / 2,993; 32 KB 2,448 / 2,612; 64 KB
2,375 / 2,486; 128 KB 2,357 / 2,441. We keep 64 KB, which already overflows a 100 ms queue (p50 2,634, against 2,586 with
32 KB) and costs the slow link's cold wake 260 ms at p50 against 12 KB. That wake is 16% above its limit, and 14% without
parity; the cause was not found.

**Congestion control** does not matter to a wake, which ends within its first window or two. It decides downloads: 2 MB on
the bad link (limit 17.4 s; 60 transfers, busy machine) takes 17.9 s at p50, against 42.0 s with plain CUBIC and 50.8 s
stock. With a 100 ms queue it takes 19.2 s. A 500 KB upload (limit 17.0 s) takes 18.2 s either way, and 17.7 s stock, which
sends no parity; the worst of 60 is 19.0 s against 25.8 s. Fairness towards other flows was not measured.

**Hedged handshake.** With one node of three dead, p50 / p99 by hedge delay: 250 ms 1,569 / 1,893; 500 ms 1,542 / 2,085;
1 s 1,542 / 2,949. A delay below the handshake's 350 ms makes every healthy wake pay for two handshakes, so it is 500 ms.
On the slow link even that fires needlessly. At first it cost about 600 ms there, and the first default (initial RTT 250 ms)
also retransmitted the ClientHello just before the answer came: p50 was 4,916 (busy machine). Now a hedged ClientHello is not
duplicated and the initial RTT is 333 ms: p50 is 3,825, or 3,672 with no hedge.

**ML-KEM is off by default** for native devices: 75 ms at p50 and 550 ms at p99, since its two-datagram ClientHello cannot be
repaired before the server has any state. `post_quantum = true` turns it on.

**No resumption or 0-RTT.** It would remove 350 ms, the largest remaining part. But rustls 0.23 cannot store a ticket across
a process restart, tickets for early data last 24 hours, and they need a session store shared by all nodes. A device that
sleeps for days would rarely have one.

## Wrong guesses
- The first runs showed a p50 of 15 s "without parity". The machine was out of CPU: each wake took 6 ms for both ends, in part
  because the certificate library had generated P-384 keys by default. Keys are now P-256 explicitly, and the benchmark
  starts 125 wakes per second. Those runs also show that hedging adds load to a host that is already saturated.
- A low initial RTT was expected to shorten the tail. It only retransmits handshakes that were not lost.
