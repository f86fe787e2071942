# The national target on separate machines

## The question
`national.toml` at scale 1 needs 48 server cores, and about 40 cores and 230 GB for the simulator. One 32-core machine holds a tenth of it.
There, every server leads a few hundred databases and the largest database gets a tenth of its rate. So only separate machines can show:

1. Whether six 8-core servers meet the limits when each leads 3,300 databases, and one of them also leads 600 commits/s on one database.
2. What a zone's power loss, its partition, and empty caches cost at that peak, with a real network between the zones.
3. Whether capacity grows with the number of servers.
4. What the machines spend outside the server's processes.

The smallest cluster for 1, 2 and 4 is six servers and ten 8-core load generators of 32 GiB.

Before that, commit `8f9a9350` ran at scale 0.042 and three times its rate, on three 2-core servers of one machine: 104 commits/s offered per core.
The machine had a load average above 100. The servers acknowledged 95 per core within the 40 s and the rest in the drain, with about 3.7 ms of CPU per commit,
no violation and no unresolved write. 99.0% of the wakes completed, and the latencies of that machine mean nothing.

## The first runs, on commit `8f9a9350`

**The setup failed once.** Warming 237,500 devices saturates a server now and then, and it refused a connection in a dry run, which the simulator did not repeat.
Every untimed phase now repeats after a transient error.

**Scale 1, one run: missed.** Six 8-core Zen 3 VMs and ten such generators. The host took 3 to 4 cores from one server throughout.

| Figure | Result |
| --- | --- |
| Commits/s | 4,138 of 5,000 |
| Customers' wakes | 95.2% complete; p50 to the first acknowledgement 1.2 s |
| The largest database | About 210 of 600 commits/s; 1% of its wakes complete; 68,908 unresolved writes |
| CPU per commit | Servers 6.1 ms in the first 15 s and 7.4 ms in the last 90; machines 7.3 and 9.0 ms |
| Violations | None |
| The simulator | 9,447 CPU s, 204 GB, p99 lag 6 ms |
| `volume fork` of the largest database (5.2 GB of pages), idle cluster, three times | 63, 63 and 54 ms |

Per commit, a healthy server ran 3.7 scripts, looked up 25 pages in 33 layers, made 5 reads of local objects and sent 8.6 pages. Its 2 GiB memory cache was full.
SQL workers had 43% of its busy time, the async runtime 28%, QUIC 8%, flushes 5% and Raft 3%.

The balancer did not protect the largest database. Its leader kept its seven other shards for 52 s, because both neighbours on the ring were busy.
Then the balancer moved the largest database's shard itself, to a node that was saturated afterwards. It counts commands, and a collapsed volume has few.
A server that had given up six of its eight shards still used 2.6 cores, mostly to forward 1,100 requests a second.

During the setup, one server was replaced by an empty machine. It was ready after 2 s, and the setup continued.

**Faults at scale 0.3 on six 4-core servers, one run.** A cold start, a power loss and a partition caused no violation and no unresolved write. The latencies
after second 25 are invalid: the host took 2.5 cores from one of the three generators, whose p99 lag was 114 ms. In both outages, two survivors used 2.5 to 3.0 cores and the
other two 1.6 to 1.8, because all shards of a dead node had one standby ([zone-failure](../decisions/zone-failure.md)).

So a run is only as good as its worst VM. The later runs start with spare VMs, and drop those that do least in 12 s of compression on all cores.
