# QUIC, HTTPS and the RPC between servers

## Problem
Devices need the shortest wake on a bad link; browsers and some networks allow only HTTPS; servers exchange many small
messages and some very large ones. The question was which protocol serves each, and what it costs.

## QUIC against HTTPS on the bad link
Kernel TCP cannot run over the UDP link emulator, so `crates/transport/examples/tun_link.py` (in commit `973d585`; since
replaced by `benchmarks/peers/link.py`) applied the same link to IP
packets through a TUN device. 2,000 warm wakes (see [lossy-links](lossy-links.md)), 100 at once, one run on a busy machine:

| | p50 ms | p90 | p99 |
| --- | --- | --- | --- |
| QUIC | 1,541 | 1,581 | 1,682 |
| HTTPS (HTTP/2, TLS 1.3, the kernel's default TCP) | 2,050 | 3,098 | 4,675 |

HTTPS needs one more round trip for TCP, starts with a window of ten segments, and recovers every loss by retransmission.
So QUIC is the default, and HTTPS starts only after two QUIC handshakes have had no answer (1 s). The QUIC figures agree with
those from the other emulator, which is a check on both.

## On loopback
`cargo run --release -p lazypage-transport --example loopback`: an idle 8-core VM, four threads each for client and server,
one connection except for wakes. Range of three runs. CPU is the server's, with its kernel time, and includes the test
handler's encoding and decoding.

| Operation | QUIC | HTTPS |
| --- | --- | --- |
| Wake (handshake and 3 exchanges): CPU | 0.85-0.97 ms | 0.61-0.69 ms |
| 1 KB each way, 1 at once: p50 | 0.27-0.31 ms | 0.33-0.34 ms |
| 1 KB each way, 32 at once: rate; CPU | 14,500-16,300/s; 63-69 µs | 20,100-22,500/s; 69-79 µs |
| Download, 2 streams | 290-320 MB/s | 870-950 MB/s |
| Upload, 2 streams | 260-340 MB/s | 620-810 MB/s |

TCP moves 64 KB segments on loopback, while QUIC encrypts and acknowledges 1,200-byte packets. MTU discovery stays off: its
probes would compete with a wake's first flights, and 200 MB/s is met without it. `protocol = "https"` suits bulk transfers
inside a data centre.

A wake on a slow link costs more CPU than on loopback, because each datagram wakes the server separately: 4.3 ms for QUIC and
3.9 ms for HTTPS in the TUN run, at only 40 to 60 wakes per second on a busy machine. Asking clients for fewer
acknowledgements reduces that; see [datagrams-per-wake](datagrams-per-wake.md).

## Between servers
Options: QUIC, HTTP/2, or our own frames over TCP. Raft needs requests delivered in order, which neither QUIC streams nor
HTTP/2 handlers give, and the table above shows what QUIC costs per byte. So it is a 14-byte header over TLS; the other two
were not built. Priorities inside one TCP connection cannot overtake bytes that are already in the kernel's buffer, so each
kind of traffic has its own connection. The writer drains its whole queue into one buffer, which is why load is cheap:

| Echo | Rate | Server CPU per call |
| --- | --- | --- |
| 200 B, 1 at once | p50 0.18-0.21 ms | 68-81 µs |
| 200 B, 256 at once | 306,000-340,000/s | 1.8-2.3 µs |
| 1 MB, 4 at once | 740-1,290 MB/s each way | 0.9-1.4 ms |

A connection that exceeds its limit of calls is closed instead of refusing one request, since a refusal followed by an
acceptance would be a gap in the order.
