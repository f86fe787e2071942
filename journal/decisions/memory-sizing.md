# Memory settings from the machine

## Problem

`national.toml` on six servers with 8 cores and 32 GiB completed 87% of the customers' wakes with the fixed defaults, 2 GiB of cache and 1 GiB for inline workers.
With 12 and 4 GiB it completed 98%, in one run each. Page requests of workers fell from 9 to 2.5 for each commit, and a server used 16 to 21 GB.

The fixed defaults were also too large for a small machine: 4.5 GiB, and 6 GiB of backlog in a storage outage.

## Decision

`serve` subtracts `request_memory_bytes` and 1 GiB from the memory. Of the rest, the cache gets 2/5 and the inline workers 1/7, which is the measured
pair at 32 GiB. The backlogs get at most 1/4, but no less than two flushes each. No other ratio was measured.

| Option | Verdict |
| --- | --- |
| Separate reserves for an outage and for a store's page cache | No. The kernel reclaims the page cache when the backlogs grow |
| Derive `request_memory_bytes` too | No. It decides which requests can run at all, which should not depend on the node that leads |
| Divide the memory among the nodes of one host | No. Such a host also runs load generators or other clusters. They keep the fixed defaults, so no benchmark's budget changed |
| Count the replicas that a node holds at run time | No. The settings are fixed at the start, so the count comes from the cluster file, with one node failed |
| Parse cgroup files here | No. `sysinfo` reads v1 and v2 through `mountinfo`, with the ancestors' limits. It ignores `memory.high` |

The shared pages are in a memfd. A cgroup is charged for it, but the size of `/dev/shm` does not limit it.
