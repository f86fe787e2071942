# The promise check on separate machines

It was run by a checker that wrote none of the product. Six 2-core virtual machines each ran a node and a store, with 8 shards, fsync
and TLS. Tuning made background work constant: retention 1 s, a flush every 0.5 s, a checkpoint every 2 s, 16 MB of memory cache, and
8 s until a silent node or store is replaced. One 8-core machine ran these at once for 240 s, with every history checked:

```sh
lazypage-stress --config client.toml --duration 240s --volume-count 2 --device-count 3
lazypage-sim run benchmarks/workloads/faults.toml --config client.toml --mode $MODE --scale 0.4 --duration-s 240 \
    --constant-gc --device-fault-interval-s 10 --message-fault-percent 2 --history DIR   # strict, checked and script
lazypage cluster drain NAME; lazypage cluster activate NAME                              # one loop for nodes, one for stores
```

The online writers stayed awake for the whole run. Every run had the same faults, during the drains:

| Fault | Count |
| --- | --- |
| Power loss, which drops unsynced writes: all machines; two; one | 3; 1; 3 |
| Partitions: one server; one-way; two servers; one server from servers and clients | 1 each |
| Pauses of 5 and 10 s | 2 |
| A machine's disk is wiped; rolled back by 14 s | 1; 1 |
| A machine is added to the first four; removed while it runs; destroyed and then removed | 2; 1; 1 |

| Run | Build | Drains: nodes, stores | Commits: stress, `strict`, `checked`, `script` | Result |
| --- | --- | --- | --- | --- |
| 1 | Development, after `2d9ca59` | 29, 15 | 18,630; 7,478; 25,307; 25,372 | Stress failed: false `StaleSnapshot` and wrong rowids, both known by then |
| 2 | Development, `021dc74` | 28, 15 | 24,692; 9,325; 25,150; 25,149 | No violation |
| 3 | Release, `0dd111c` | 30, 15 | 25,707; 9,029; 25,161; 25,162 | No violation |
| 4 | Release, `3bb46f3` | 29, 16 | 31,278; 8,444; 25,266; 25,263 | Histories clean. Stress failed once: a clone in memory released its original's lease |
| 5 | Release, `45454ca`, with the seed of run 4 | 30, 17 | 27,808; 9,095; 25,266; 25,266 | No violation |
| 6 | Release, `35d18e1`, with new seeds: 92000 to 92003 | 40, 23 | 31,682; 10,487; 25,235; 25,294 | No violation |

Between runs 5 and 6, another checker made one more full run, on `9aaabe7`: 89,318 commits and no violation. A run on `d030d82` was
interrupted, and has no result.

`results-faults.md` has each finding and its fix. In no run was an acknowledged commit lost, no server exited by itself, and every
shard had a leader at the end. `checked` and `script` mode finished every write. `strict` mode cannot keep up with this load, and left
10,700 to 13,600 writes unresolved. The auditor verified the pages of 81% to 98% of the commits in runs 2 to 6; it misses those that expire during an outage.

A drain counts even if its command was interrupted, by a power loss or after 15 s. `cluster drain` and `cluster remove` of a store exit
with `Unavailable` when a store is unreachable, and must be repeated; those of a node wait. At `35d18e1`, repeating the removal of a store
after it has taken effect exits with `InvalidArgument`, whereas that of a node succeeds.

**Not covered.** Devices keep their files in memory, and the browser, Python and mobile bindings are not under fault load. Object storage
is `lazypage store`, not S3. No disk is slow or full on these machines; the seeded simulation has those faults.

## Run 6
A new checker wrote the scripts again from the description above, so the faults are the same but their order and times are not. Hourly
snapshots were off, and partitions lasted 7 or 10 s. The build was not profile-guided. The log of the destroyed machine was lost with it.

| Promise | Checked in the four histories |
| --- | --- |
| P1, P2 | 92,698 commits, each attributed to one write; 87,062 verified against the hash chain; 23,752 stale refusals |
| P3 | 3.5 million fetched pages, 2.0 million page reads from replicas, 102,228 summaries |
| P4 | 178,450 reads of the head, 50,328 syncs |
| P5 | All of these, over 574,738 calls |
| P6 | 393,790 reads under a lease |
| P7 | 121,826 queued writes, 38,713 reported refusals |
| P8 | Not in the history. The counters, ticket numbers and rowid references of the stress workload were correct |

**The simulation** on the same commit, development build, seeds 500,000 to 501,999: no violation over 423,726 commits, 49,953 crashes and
4,681 power losses. 258 seeds ended halted after overlapping wipes, which is allowed.

The shared `FaultyStore` (`fb81cf3`) changed what a seed draws, after the last mutation runs. So three mutations were repeated at `57ad4b1`, on
seeds 0 to 199, which were clean without one. Assertions in openraft are not counted.

| Mutation | Seeds that caught it before | Now |
| --- | --- | --- |
| Sweep without the watermark | 119 | 150 |
| A read barrier skips ReadIndex | 3 | 4 |
| A recovering replica ignores its bound | 8 | 11 |

**Gaps, from reading `crates/history` and `crates/stress`.** Only directed tests cover these:
- That a management request takes effect at most once. The history does not check it, and the stress administrator has no message faults.
- The expiry of leases and outcome records, which takes 45 days, and jumps of the clock.
- Revocation, `cluster force` and `cluster rebuild`, which no run performs.
- The wrong rowids that `8abafd0` and `281c348` fixed. Both were found by review, and no earlier run had reported them, so random load is a weak
  check of that part of P8.

## The first check
Four 2-core machines, retention 2 s, and no machine added or lost. The stress workload had no retries, rowids or message faults. Run 1
had scale 0.2, and drained no store.

| Run | Build | Load | Power loss: all, one | Partitions, pauses | Wipes, rollbacks | Drains: nodes, stores | Commits: stress, `strict`, `checked`, `script` | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | Development | 220 s | 4, 3 | 3, 2 | 1, 1 | 17, 0 | 17,949; 4,469; 6,221; 6,222 | 0 |
| 2 | Development | 180 s | 5, 3 | 2, 1 | 2, 1 | 9, 6 | 9,972; 6,227; 18,890; 18,974 | 0 |
| 3 | Release, 5b7b44a | 170 s | 5, 3 | 2, 1 | 2, 1 | 8, 5 | 9,273; 4,715; 17,829; 17,829 | 0 |
| 4 | Release, 4ec55f2 | 85 s | 2, 2 | 1, 1 | 1, 0 | 4, 3 | 5,129; 2,692; 9,093; 9,094 | 0 |

No acknowledged commit was lost among 164,578, and the cluster recovered by itself each time. `script` mode finished
every write. `checked` mode left 57 unresolved in run 2. `strict` mode could not keep up with this load, and left 17,
9,669, 10,105 and 4,942 unresolved: it committed about 16 writes/s over 6 volumes in run 4, against about 100 in the
other modes.

**The power loss has an effect.** With a mutation that skips the log's fsync, one power loss of all machines made the run
fail, both times that it was tried. It failed by halting and not by a wrong answer: the nodes came back with logs that
named checkpoints which had since been deleted (seen in the logs of the second attempt), and no device could finish. So
this shows that unsynced writes are dropped, but it does not exercise `LostCommit` or `ForkedSnapshot`. A rollback of
all servers does (`history-checker.md`).
