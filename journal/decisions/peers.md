# Comparing with Graft, Turso Sync and the Litestream VFS

`benchmarks/peers/run` installs the peers and runs everything, in about 20 minutes. The figures are in
[results-peers.md](../results/results-peers.md).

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
| Graft 0.2.1 | `journal_mode = MEMORY`; hot writers are hydrated first, back off with jitter, and repeat a pull that times out | Plain HTTP to one SeaweedFS. Refuses stale writes |
| Turso Sync (pyturso 0.8.4, tursodb 0.6.0) | 4 KiB and 128 KiB segments, and a full copy made beforehand; hot writers only push, and repeat a push whose connection is reset | Plain HTTP to its local development server, which lacks query bootstrap and compression; its cloud may do much better. The later push wins |
| Litestream VFS 0.5.17 | History compacted into one snapshot before each wake; uploads at once | Plain HTTP to SeaweedFS. Keeps no pages between runs, so every wake is cold; hydration was not measured. Designed for one writer, so the hot case is outside its design |

## Fitting it into one run

The first harness never finished in one invocation, and its hot case had 30 writers.

| Change | Gain |
| --- | --- |
| Turso's history is appended to the stopped server's WAL by plain SQLite, not pushed | About ten minutes become seconds. A device 100 commits behind downloads the same 0.88 MB either way |
| Each case of each variant has its own servers, and all 20 run at once | The cases no longer queue: everything but Graft's last case ends after 5 minutes, not 9 |
| The hot cases run one at a time, and start when every writer has opened its database | 300 writers fit. With their link relays, they peaked at 4.8 GB for Turso, 8.4 GB for Graft and 19 GB for Litestream |

What remains is Graft's history. Each of its transactions takes time in proportion to the commits before it (1.5 ms of CPU
in the first 500, 8.8 ms in the fourth 500), and pushing several at once would squash them into one commit.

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
- Turso's server handles one connection at a time and has no timeout. A wake that was abandoned after 90 s therefore blocked
  every later one, so the second wake of that case measured nothing. The harness now restarts the server after it kills a device.
- With 300 writers that server's accept queue overflowed, and 204 writers exited on a connection reset. They now retry.
