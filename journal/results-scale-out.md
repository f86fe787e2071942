# Results: scaling out

All runs: `script` mode, the bad link, default settings (fsync, TLS, three replicas), 8 shards per machine. Each server is a 4-core
VM with a node and a store; load generators are separate 8-core VMs. **Each figure is one run**, checked by the workload's
invariants without `integrity_check`. The VMs' traffic passes through tunnels on their own cores, and their processors differ by up
to a factor of two. Row counts are reduced (400 to 4,000 jobs per database), so nearly all pages are cached.

## Throughput by cluster size
```sh
lazypage-sim run benchmarks/workloads/scale_out.toml --scale $(MACHINES / 12) --load-multiplier M --duration-s 35 --drain-s 15 \
    --reuse-databases --skip-integrity-check --config client.toml --machine-count G ...
```

| Machines | M | Commits/s | `wake_to_first_ack` p50 / p99, s | Generators; their CPU, s | Their p99 lag, ms |
| --- | --- | --- | --- | --- | --- |
| 3 | 1.5 | 942 | 1.08 / 1.20 | 2; 134 | 1 |
| 3 | 2 | 1,256 | 1.09 / 1.19 | 2; 164 | 2 |
| 3 | 2.6 | **1,628** | 1.10 / **1.50** | 2; 171 | 2 |
| 6 | 1.5 | **1,882** | 1.11 / **1.32** | 2; 237 | 4 |
| 6 | 2 | 2,500 | 1.15 / 2.06 | 2; 278 | 5 |
| 12 | 1.5 | 3,724 | 1.12 / 4.04 | 4; 450 | 4 |
| 24 | 1.5 | 7,506 | 1.12 / 2.18 | 9; 966 | 3 |
| 24 | 2 | 9,600 | 1.23 / 6.44 | 9; 1,284 | 5 |

No run had a violation or an unresolved write. On three other machines and an earlier build, an offered 2,600/s was overload:
1,346/s completed, and one write stayed unresolved.

**Target, 80% of linear at a p99 of 2 s: missed.** Six machines reached 58% of linear within the limit, and 77% at 2.06 s. At 58%,
12 and 24 machines exceeded the limit, and no lower load was run.

Node CPU per commit does not grow with size: 4.7, 4.5 and 4.3 ms on 6, 12 and 24 machines at M = 1.5. The whole machine spends 7 to
8 ms, tunnels included. The tail probably comes from the slowest machine: of the 12, one was 324% busy, and the next 251%. Placement
gives every machine an equal share whatever its speed, so weighting by measured load is the next step.

## Ten times the devices and databases
`peak_few_rows.toml --scale 10 --load-multiplier 0.4 --duration-s 80` on 48 servers (384 shards) and 20 generators (3,759 CPU s, 95 GB,
p99 lag 2 ms): 400,000 devices and 59,991 databases, at **40% of the target rate**. The full rate was not run, since 24 machines
already missed the p99 at two thirds of their share of it.

| | Offered commits/s | Writes acknowledged | `wake_to_first_ack` p50 / p99, s |
| --- | --- | --- | --- |
| 397,000 periodic devices | 10,400 | 99.5% | 1.10 / 2.56 |
| The hot volume, 3,000 writers | 1,600 | 30% | 9.39 / infinite |

**Target, 30,000 commits/s: missed.** The cluster acknowledged 10,672/s with no violation, but the run failed with 66,410 unresolved
writes, nearly all on the hot volume. The cause of that volume's limit was not traced. Its node leads seven other shards, which
raises its batching period to 16 ms, and admission gives one volume 128 requests at a time. A group with 8 queued commands now skips that
period; the run was not repeated. Nodes used 1.4 cores and 1.6 GB on
average, and machines 2.8 of 4 cores. Importing the databases took 51 s.

## Destroying a machine under load
`peak_few_rows.toml --scale 0.2 --load-multiplier 1.5 --duration-s 200` on four servers (three of 4 cores, one of 8), at 895 commits/s,
which is below peak. One 4-core machine was destroyed about 23 s into the load.

- Nothing was lost: no violation, no unresolved write, and every wake completed.
- The longest commit took 2.6 s, against a median of 0.35 s. The p99 `wake_to_first_ack` of the whole run was 2.08 s. This bounds the
  interruption at about 2.3 s and does not prove the 2 s target; elections alone take at most 1.25 s (`raft-cpu.md`).
- With no operator, all 32 shards had three replicas on the survivors afterwards, and each surviving store held every object that remained
  after the run had deleted its volumes.
- Commits dipped again 30 s after the loss (629 in one second), when all replacements ran at once.

## Idle volumes
Three local nodes with 24 shards on the busy development machine, before and after importing 10,000 databases of 100 rows. Every node
holds every volume.

| | Anonymous memory per node, MB | CPU per node, % of a core |
| --- | --- | --- |
| No volume | 58 / 68 / 84 | 9.7 to 10.0 |
| 40 s after the imports, caches filled | 254 / 278 / 286 | 11.7 to 12.2 |
| After a restart | 84 / 91 / 100 | 7.7 to 7.9 |

**Met:** an idle volume costs about 2 KB (at most 4.2 KB) apart from the bounded caches, and no measurable CPU. The node itself idles
at 8 to 10% of a core, about half of it Raft heartbeats.
