# The promise check on separate machines

Four 2-core virtual machines each ran a node and a store, with 8 shards, fsync and TLS. Tuning made background work
constant: retention 2 s, a flush every 0.5 s, a checkpoint every 2 s, 16 MB of memory cache, and 8 s until a silent node
or store is replaced. One 4-core machine ran these at once, with every history checked:

```sh
lazypage-stress --config client.toml --duration ${T}s --volume-count 2 --device-count 3
lazypage-sim run benchmarks/workloads/faults.toml --config client.toml --mode $MODE --scale 0.4 --duration-s $T \
    --constant-gc --device-fault-interval-s 10 --message-fault-percent 2 --history DIR   # strict, checked and script
lazypage cluster drain NAME; lazypage cluster activate NAME                              # in a loop
```

The online writers stayed awake for the whole run. Run 1 differed: scale 0.2, online writers for 60 s, and no store was
drained, because of a wrong path in its configuration. A power loss kills the processes and drops their unsynced writes.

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
this shows that unsynced writes are dropped, but it does not exercise `LostCommit` or `ForkedSnapshot`. Only their unit
tests do.

**Not seen here.** The simulator's campaign once halted shards for good after one wipe that coincided with another node's
restart. `docs/guarantees.md` states that limit.
