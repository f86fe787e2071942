# Real networks

## Problem
Release 0.1.0 had only met an emulated link. Five ordinary conditions each stopped it: a host with one dead address, a network that
allows only a proxy, a firewall that cuts a UDP flow after its first datagrams, a NAT rebinding, and a clock that shows 1970.

## Addresses
The client took the first IPv4 address. It now races all addresses inside one target of the pool (`client/addresses.rs`).

| Option | Why not |
| --- | --- |
| One pool target for each address | The number of targets would depend on DNS, and a hedge to "another node" could reach the same one |
| RFC 8305's fixed 250 ms | The bad link's round trip is 300 ms, so every wake would start two handshakes. The delay is 1.5 known round trips, and at least 250 ms |

An answer other than `Unavailable` ends the race, or an overloaded node would be asked once per address.

## A flow that is cut after its handshake
Every handshake succeeded, so the rule "HTTPS after two silent handshakes" never applied.

| Option | Result |
| --- | --- |
| QUIC's idle timeout | 10 s for each connection, and three endpoints use up a call's 30 s |
| Fail a request after 3 s without a frame | It confuses a slow node with a dead path |
| **A PING after 1.2 s of silence, and failure 2 s later** | Chosen. QUIC acknowledges a PING however busy the handler is |
| Fall back after one stall | A dead node stalls one connection of every device, which would move the fleet to HTTPS for 5 minutes |
| Reset the count of stalls at each completed call | A firewall that passes ten datagrams lets short calls complete, so a large read would never fall back |
| **Fall back after two stalls within a minute** | Chosen |

Two writes through firewalls that pass 1 and 10 datagrams took 14 s together, with the start of their cluster. Each timed out after 30 s before.
A QUIC call that succeeds no longer ends the preference for HTTPS, unless HTTPS was tried first and lost.

## NAT rebinding
With `SO_REUSEPORT`, the kernel hashes the new address to another socket, whose endpoint did not know the connection id and answered
with a valid stateless reset. A BPF program could steer by connection id, but needs Linux and a stable order of sockets. One endpoint behind a
lock for all sockets would serialize the handshakes. Instead an id names its endpoint, and the receiver passes the datagram on.

Reading that code showed a second fault. The reset key came from the certificate and the listen address, which is `0.0.0.0:7400` on every
node, so any node would have revealed the reset token of another's connection. The key now includes the node's id.

Not done: parity datagrams are routed by the first address, so they are ignored after a rebinding. That only costs their benefit.

## Certificates
A certificate that does not verify comes from an unauthenticated party, so it is `Unavailable`. The price is that a wrong `ca` now fails
after the timeout and not at once. Certificates that are valid from year 0 would fix the 1970 clock only for new clusters, so the client
bounds its clock from below.
