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
