# Comparing with Graft, Turso Sync and the Litestream VFS

`benchmarks/peers/run` installs the peers and runs everything, in about 20 minutes. The figures are in
[results-peers.md](results-peers.md).

## One link for TCP and QUIC

The simulator shapes a UDP socket, and the peers speak HTTP over TCP. A TCP proxy cannot drop a packet, and hides the
handshake and slow start, which flatters them; a different emulator for each would compare emulators. `tc netem` was the
first choice, but the test machine's kernel lacks it. So each device runs in its own network namespace, and a small relay
moves IP packets between two TUN interfaces with the bad link's delay, rates and loss, and a one-second queue. Each
system's real TCP or QUIC stack does its own recovery.

## The same work

All four get the database of `workloads/field_service.toml`, and are driven from Python. A wake is a new process: open the
device's directory, catch up, list a technician's 8 jobs, update one and log an event, and wait for the server's
acknowledgement. The clock starts after Python's imports. The job ids and addresses are compared with plain SQLite.

On the hot database, each writer updates its own job, logs an event, and decrements one shared stock count, one
transaction at a time. Afterwards the events and decrements on the server are counted against the acknowledgements.

## Each peer's settings, and what differs

| System | Settings | Differences |
| --- | --- | --- |
| lazypage | Defaults; `script` and `strict` mode, based on the read's token | The only one with TLS, tokens, and three fsynced replicas |
| Graft 0.2.1 | `journal_mode = MEMORY`; hot writers are hydrated first, and back off with jitter | Plain HTTP to one SeaweedFS. Refuses stale writes |
| Turso Sync (pyturso 0.8.4, tursodb 0.6.0) | 4 KiB and 128 KiB segments, and a full copy made beforehand; hot writers only push | Plain HTTP to its local development server, which lacks query bootstrap and compression; its cloud may do much better. The later push wins |
| Litestream VFS 0.5.17 | History compacted into one snapshot before each wake; uploads at once | Plain HTTP to SeaweedFS. Keeps no pages between runs, so every wake is cold; hydration was not measured. Designed for one writer, so the hot case is outside its design |

## What was tried

- Turso's `prefetch` made a cold wake 85 s instead of 27 s (7.8 MB against 150 KB), and changed nothing when warm. It is off.
- Turso's server sends only pages that are in its WAL, so a plain file looks empty. The harness puts every page there.
- That server read about 1 GB/s from its file while it applied pushes, and 9,900 updates took about ten minutes. Its hot
  figure is a figure for that server.
- Litestream's history was first written through its VFS. Each upload is a file that a wake must index, and nothing
  compacts them: 18 s cold, 25 s after a few more files, then a timeout at 60 s. That was unfair, since a real primary
  compacts, so the history is now applied to the primary and published as one snapshot.
- Two runs at once broke each other's S3 server, with truncated replies, although they were in different network
  namespaces: SeaweedFS names Unix sockets in `/tmp` after its ports. The ports now depend on the process id.
