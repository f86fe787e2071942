# Datagrams per wake

## Problem
On the test VMs a datagram costs 16 to 18 µs in the tunnel alone, whatever its size, and wakes the node. A warm wake of `morning.toml`
had 62 for six requests, and one of `peak.toml` 40 for three. With a copy of every datagram, the floor is four per request and four
for the handshake: 28 and 16.

## What the others were
A trace of the link emulator showed, per request, a PING each way, their acknowledgements, and a reply split into two or three
datagrams because its frames were written apart. Each split also turned a copy into two full rows of parity.
[wake-round-trips](wake-round-trips.md) has the runs behind these figures, which are datagrams saved per warm wake of `morning.toml`.

| Change | Saved | Cost |
| --- | --- | --- |
| No PING after a flight of up to 3 datagrams, which is repeated anyway | 15.6 | See below |
| A short write waits up to 8 ms for the end of its stream | 4.1 | 5 ms per wake |
| Acknowledgements wait 60 ms, or for several packets | 2.3; 11 in a cold wake (with ten packets) | See below |
| A keep-alive after 7 s of silence, not 3 s | 2.2 | Two retransmissions before the idle timeout |

`peak.toml` at scale 0.02 then had 11.4 down and 9.9 up.

## A sync that nobody reads
A `script` write no longer carries a sync once the application has followed a write with a sync instead of a read. That saves such a
device one lease and one prefetch per wake, and costs a round trip when the pattern changes. A device starts by assuming that it
reads. On `peak.toml` (scale 0.02, `--load-multiplier 4 --duration-s 30 --nodes 1`, a development build, one pair of runs on a shared
machine) the node used 34.8 CPU s against 37.2. The datagrams were the same.

## Wrong guesses
Both were found by the transport's `wake` example, as in [lossy-links](lossy-links.md), on a busy machine.
- **The PING was not redundant.** Under bursts of 3 losses, p99 went from 2,977 to 4,090 ms. Sending each repeat three times gave only
  3,800. The cause was a reply of which the first datagram arrived: its acknowledgement counted as a response and cancelled the
  repeat, so the rest waited for the probe timeout. Now a flight of several datagrams is repeated unless all streams are acknowledged: 2,962.
- **Every tenth packet is too few acknowledgements.** A 2 MB download behind a 100 ms queue took 25.8 s against 19.0, and 18.2 against
  17.8 behind a long one. With every fourth packet it takes 21.1 and 17.9 s. That remaining loss was accepted.

## The handshake
The client's second flight was padded to 1,200 bytes, because it acknowledged the server's Initial packet. The server does not need
that, so the client now handles that packet first and drops the acknowledgement. The server also sent three small datagrams: its
new connection id, a second acknowledgement for the copy of the ClientHello, and one for the end of the handshake. They now replace
padding, are not sent, and wait for the first reply.

With the two corrections above, in release builds, one run each: a cold wake went from 1,589 to 1,578 ms and a warm one from 1,358 to
1,355, whose first request nearly filled the padding. A warm wake's datagrams went from 18.8 + 15.7 to 16.0 + 16.4.
