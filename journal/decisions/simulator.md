# The simulator: 40,000 real clients on one machine

## Problem
The main number is a p99 over 40,000 devices on a lossy link, handshakes included. A model of the client would measure
the model, so each device must run the real library, QUIC and TLS. The simulator must still be cheap enough to leave the
machine to the servers, and must not flatter the result.

## Decisions
**Where the link is emulated.** `tc netem` needs root and a queue per device. A UDP proxy doubles the system calls and
sockets. The link is instead a quinn `AsyncUdpSocket` around a real socket, with both directions shaped at the device.
The server sees ordinary datagrams, and a sleeping device has no socket or task. Neither alternative was built. The cost
is that HTTPS cannot be measured through it, and that Tokio's timer adds up to 1 ms in each direction.

The format leaves four things open. Packets sent during the connect delay wait, as in a radio's buffer, instead of being
lost. The queue holds one second. All jitter is on the downlink, since two halves would sum to a triangular
distribution. A burst length of 1 means independent losses, since a Gilbert chain with that mean could never lose two
packets in a row.

**Threads.** The client API blocks. A device has at most two threads, one that starts transactions and one that waits
for the oldest outcome, and none while it has no work. One thread per write in flight is unnecessary, because outcomes
arrive in order.

**What counts as infinite.** A first acknowledgement after the wake's window is infinite, although the drain would give
it a finite value. That value would only measure the distance to the end of the run.

**Unresolved writes and invariants.** Invariants compare the data with the number of acknowledged writes, and a
`strict` run ends with writes in flight. Loosening the invariants would hide a double apply. So after the drain each
device learns those outcomes over a perfect link; they count for the invariants and not for the results.

**Assertions.** An asserted statement binds its value and is followed by `SELECT 1 WHERE :value = 1`. The assertion then
holds wherever the script runs, including on the server, where the device never sees the rows. It adds 30 to 50 bytes to
each such script.

**Attempts are counted on the wire**, from outcome frames. The library's own count is lost when a call times out, which
happens to exactly the writers that need most attempts.

**Warming on a perfect link distorted the first wake.** The transport remembers its last round-trip time, and uses it to
decide when to hedge a handshake and whether to reconnect to the leader. Found by reading the transport, not by
measurement. Each warm device now ends its setup with one connection over its own link.

**Reusing a setup.** A copy of the prepared cluster and of all device stores would double the disk use and freeze the
lease clocks. `--reuse-databases` instead continues on the same volumes, with new devices, a new backlog and new random
streams, and carries the commit counts forward so that the invariants stay exact.

**1% resident** is 210 MB per device on the 20 GB database, or 84 GB for the 400 warm devices of `sleeper.toml`. Device
stores are copy-on-write blocks, and the devices of a worker start as copies of one template. They therefore hold the
same random 1%, which is kinder to the nodes' caches than 400 different sets would be.

**Cost.** `queued.toml` at scale 1 took 12 ms of CPU per wake and 230 KB per device on the load machines, with a p99
scheduling lag of 2 ms. The profile is flat: QUIC, TLS, allocation and task wake-ups.

**The generators distorted the first seconds.** A profile showed a tenth of their CPU in glibc's allocator, so they were switched to
mimalloc. Short runs then had a p99 of 4 to 6 s in their first 8 s, while the scheduling lag stayed at 15 ms. A device had a new thread
for each call, each new thread touched a huge page, and a VM faults such pages slowly: resident memory rose by 2 GB in 3 s, at 3 to 5
cores of system time. The allocator is glibc's again, and the threads come from a pool that is started before the load. With both changes,
the p99 of the first second equals that of the others (1.2 s at 10,000 commits/s). They were not measured apart. Scheduling lag does not
reveal such a stall, so the report now has the p99 of each second.

**Random faults destroy data on one node and one store per run.** With two wiped copies, a lost commit is not a bug, and
the run could prove nothing. Faults that only stop or isolate processes overlap freely.
