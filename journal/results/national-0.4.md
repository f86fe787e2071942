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

The balancer did not protect the largest database. Its leader kept its seven other shards for 52 s, probably because both neighbours on the ring were busy.
Then the balancer moved the largest database's shard itself, to a node that was saturated afterwards. It counts commands, and a collapsed volume has few.
A server that had given up six of its eight shards still used 2.6 cores, mostly to forward 1,100 requests a second.

During the setup, one server was replaced by an empty machine. It was ready after 2 s, and the setup continued.

**Faults at scale 0.3 on six 4-core servers, one run.** A cold start, a power loss and a partition caused no violation and no unresolved write. The latencies
after second 25 are invalid: the host took 2.5 cores from one of the three generators, whose p99 lag was 114 ms. In both outages, two survivors used 2.5 to 3.0 cores and the
other two 1.6 to 1.8, because all shards of a dead node had one standby ([zone-failure](../decisions/zone-failure.md)).

So a run is only as good as its worst VM. The later runs start with spare VMs, and drop those that do least in 12 s of compression on all cores.

## The runs of commit `b893e608`

[The last section](#the-figures-of-release-040) has the tables. The target, and all three failures at its peak, are missed.

**The machines.** Of 21 Zen 4 VMs with 8 cores, the two that compressed most in each zone became the servers. That did not help much: one of them lost 0.3 cores in
that test, and 2 to 3 cores in the runs. So these figures are those of about 43 cores, unevenly spread. The MTU between machines was 60,000 bytes, and
the devices' datagrams had their real size. The generators were in the three zones too. Their p99 lag was 15 to 29 ms. Only the nodes' directories lost unsynced writes
in a power loss, not the stores'. The runs at scale 1 used the simulator of `21c4ac3d`, since a simulator refuses the databases of another version.

The order was the fault run, with twelve generators, and then the runs without faults. The servers were not restarted after the fault run.
`backup run` ran beside the second of those. Its disk was full when the load began, so it kept repeating its steps, which added load.

### What limits it
| Observation | Figures, from the first run without faults |
| --- | --- |
| The cost rises with the data per server | 3.4 to 4.2 ms per commit with 670 small databases on each 4-core server; 6.3 ms with 3,300 and the largest on 8 cores |
| The memory cache of 2 GiB is too small, on machines with 32 GiB | It is always full. Per commit: 8 reads of local objects, 11 pages that a worker had to request, 75 layers probed |
| A server is saturated before its cores are | Two servers that lost only 0.1 to 0.4 cores to the host had a queueing delay of 230 and 300 ms at second 190, and refused wakes, with 1.8 to 2.2 cores idle. The cause is unknown |
| The largest database needs [half of a server](../decisions/prelude-cache.md) | It never had that. It fell behind within 20 s, and did not recover |
| Moved leaders cost forwards | 2,100 of 7,000 requests a second were forwarded |

Between the two commits, the SQL workers' share of the busy time fell from 43% to 31%, and the async runtime's rose from 28% to 37%. The CPU time per commit went from
7.0 to 6.3 ms, but the processors differed, so that is no measured gain.

### Outside the server
`perf record -a -g` for 10 s on the four servers that lost least to the host, and the samples of `multi_machine.py`:

| Part | ms per commit | What it does |
| --- | --- | --- |
| The server, with its workers and its store | 6.27 | A fifth of it is in the kernel |
| The VMs' network tunnel | 0.55 | Three quarters in system calls: its TCP connections and the tun device |
| Kernel worker threads | 0.32 | About 60% in the virtual socket transport. The rest was not resolved |
| Other programs, with the measurement | under 0.1 | |
| Not attributed to a process | about 0.25 | The machine's total is sampled at timer ticks, and includes interrupts |

So the 0.8 ms that 0.2.0 spent outside the node belongs mostly to these VMs, not to the product. A machine with a real network card was not measured.

### Scaling
The step after each row of the table failed like this:

| Servers | Commits/s | What failed |
| --- | --- | --- |
| 3 | 1,605 | The warm devices' p99 was 2.14 s |
| 6 | 2,918 | Only the cold devices' p99 to completion, 5.31 s. Without it, six servers reach 101% |
| 12 | 5,140 | The warm devices' p99 was 2.03 s, and 99.88% of their wakes completed |

The twelve servers used 1.3 to 3.2 cores each at that step, and the hosts took up to 2.3 from single ones. The CPU time per commit did not grow with the load.
Leaders move only from a node that is already saturated, and only to its two neighbours. So the next bottleneck is the imbalance between servers, not a shared component.
The servers have four cores because twelve with eight need about 30 generators.

### The zone's return
At scale 0.25, the p99 of each second was at most 3.4 s from 4 s after the restart, and at most 2.1 s from 10 s after it. So that return had no second peak.
After the partition, it was 4.3 to 5.3 s in four seconds, 10 to 14 s after the network had returned. The leaderships return at that time.
The largest database's leader was in the zone at the power loss. Its longest gap in the partition was 0.21 s, so by then it was probably elsewhere.

### The backup
The lag at the peak is **not measured**, because of the full disk. Before that, a backup to a directory copied 15 GB in 90 s. Its lag was at most about 21 s while the devices
were warmed. It reached at least 32 s during the backlog, which is 800,000 scripts in 44 s. Then the setup collected the garbage of all 20,000 databases, the backup copied another 7 GB,
and its lag had passed 85 s when the disk filled.

## Not done
- **A larger cache.** `memory_cache_bytes` of 8 GiB and `inline_sql_memory_bytes` of 3 GiB fit these machines, and are the first thing to try. Defaults could follow the machine's memory.
- **Balancing by CPU time.** A heartbeat could carry each shard's CPU time and its deferred writes. The balancer would then see that a collapsed volume needs more, leave it in place,
  and move the other shards, also through a busy neighbour to that one's neighbour.
- **The idle cores.** Trace where requests wait on a saturated server. The wait for a home worker and the VMs' slow wake-ups are the suspects.
- **Dedicated hosts,** to separate the product's miss from the hosts'. At 6.3 ms, 5,000 commits/s need 32 of the 48 cores, so the failure of a zone would be missed there too.

## The figures of release 0.4.0
| Each run continues on the same databases | Target | First | Second | Third, the worst |
| --- | --- | --- | --- | --- |
| Commits/s | 5,000 | 4,102 | 3,773 | 3,717 |
| Of them to the largest database | 600 | 261 | 147 | 143 |
| Wakes complete, largest database | 99.9% | 1.1% | 0.5% | 0.5% |
| Wakes complete, other databases | 99.9% | 91.3% | 86.2% | 84.8% |
| Median from wake to first acknowledgement, s | | 1.35 | 1.44 | 1.56 |
| Unresolved writes, all to the largest database | 0 | 31,665 | 52,872 | 69,401 |
| Server CPU per commit, ms | 4 | 6.3 | 6.6 | 7.2 |
| Whole machines' CPU per commit, ms | | 7.5 | 7.9 | 8.6 |
| Cores that the hosts withheld, of 48 | | 4.6 | 6.1 | 4.1 |

With over 1% of the wakes failed, no p99 is finite. The target is 2 s to the first acknowledgement, or 4 s for a cold device, and 5 s to completion.
Outside the server, a machine spends 0.55 ms per commit in these VMs' network tunnel, and 0.3 ms in kernel threads, mostly for virtual devices.

Each pair of columns is one run. The servers first restart with empty caches, the kernel's too. Then the zone of the largest database's leader loses power,
and later it is cut off. The target is 99% of the wakes, with a p99 of 3 s to the first acknowledgement. The smaller run has six 4-core servers, so half the load per core.

| Wakes that begin | Scale 1: complete | p99, s | Scale 0.25: complete | p99, s |
| --- | --- | --- | --- | --- |
| In the first 45 s, with empty caches | 82% | Unbounded | 99.95% | 1.69 |
| In 38 s without power | 58% | Unbounded | 99.04% | 4.35 |
| In the 47 s after the restart | 71% | Unbounded | 99.96% | 1.90 |
| In 38 s of the partition | 57% | Unbounded | 98.94% | 7.57 |
| After the partition | 71% | Unbounded | 99.85% | 2.79 |

The periods vary by up to 3 s between the runs. At scale 1, the four remaining servers committed 2,700 times a second, and 59,868 writes to the largest database stayed unresolved.
At scale 0.25, none did. There, the power loss stopped that database for 0.95 s, and under half of its wakes completed during the outage. The other databases' p99 was at most 3.0 s.
During the partition, the host withheld up to half of one remaining server's CPU time for 7 s.
