# Results: scaling out

Build `038e029` unless stated, `script` mode, the bad link, default settings (fsync, TLS, three replicas), 8 shards per machine. Each
server is a VM with a node and a store; load generators are separate 8-core VMs. **Each row is one run**, checked by the workload's
invariants without `integrity_check`. **No run had a violation.** The VMs' traffic passes through tunnels on their own cores (MTU
60,000 between servers; device datagrams have their real size), and their processors differ by up to a factor of two. A 4-core VM is
saturated at about 3.3 busy cores. Commits/s are those after the first 10 s, and times are `wake_to_first_ack` over the whole run.

| Target | Result | Verdict |
| --- | --- | --- |
| `peak.toml`, scale 1, three 4-core machines: 3,000 commits/s, p99 at most 2.0 s | Default build: 3,017 commits/s at 6.68 s. Profile-guided build: 3,009 at 1.64 s | **Missed** by default; met in one 70 s run with PGO |
| Three times their capacity | 1,091 commits/s; recovery in 7 s; 6,385 unresolved writes | **Failed** |
| Aim: 6,000 commits/s on them | | **Missed** |
| 3, 6, 12 and 24 machines: 80% of linear | 122%, 90% and 99% of linear | Met |
| Ten times the customer on at most 48 machines | 30,025 commits/s, p99 1.15 s, on 48 of 8 cores, with fewer rows | Met in one run; in the other the hot volume fell behind |
| Destroying a machine: no loss, commits within 2 s, three copies restored | 1.42 to 1.52 s; replicas after 41 s, objects after 135 s | Met, on 8-core machines |
| An idle volume: no CPU, at most 10 KB | About 2 KB (below, on an earlier build) | Met |

## peak.toml at scale 1 on three 4-core machines
All 40 GB, imported once on one set of VMs, with three generators. The rows are in the order of the runs, which last 70 s (the first, 98 s).
The servers restarted before each setup, and a temporary patch delayed the load by 8 to 15 s, until the setup's compaction had ended.
"New" is `d030d82` with the changes of `1da0df2` and `8d0d105` (`node-runtime.md`).

| Build | Offered commits/s | Acknowledged | p50 / p99, s | Wakes complete | CPU per commit: machines, nodes, ms | Generators' CPU, s; p99 lag, ms |
| --- | --- | --- | --- | --- | --- | --- |
| Changes switched every second | 2,400 | 2,398 | 1.13 / 1.54 | 100.0% | 3.15, 2.38 | 779; 12 |
| New | 3,000 | 3,017 | 1.33 / 6.68 | 99.4% | 3.02, 2.19 | 675; 13 |
| `d030d82` | 3,000 | 3,095 | 1.35 / infinite | 94.5% | 3.00, 2.20 | 689; 14 |
| New, from `benchmarks/build-with-pgo.sh` | 3,000 | 3,009 | 1.21 / **1.64** | 100.0% | 2.64, 1.96 | 670; 15 |

No write stayed unresolved. **Each build ran once, not three times**, because a run with its setup and check takes 4.5 to 5.5 minutes. The
highest load within 2 s was not searched for. `d030d82` acknowledged more than was offered because it caught up on its first 10 s.

These runs do not separate the new default build from the old one: both saturated a machine, at the same CPU per commit. The gain of about
5% comes from the comparison within the first run. These VMs are also faster than those of the earlier runs, so do not compare across the two tables.

### Three times capacity
`peak_burst.toml`, scale 1, the new default build, the same VMs: 800 commits/s, and 8,800 from second 5 to 18. **The run failed with 6,385
unresolved writes**, and had no violation. The load began 5 s after `gc`, while one machine still used a core. The generators' p99 lag was 22 ms.

- During the burst, 1,091 commits/s were acknowledged, 36% of the rate above, and 12% of the burst's wakes completed. The machines were saturated.
- Wakes that began 7 s after its end had a p99 of 1.83 s, and then 1.1 to 1.5 s. From second 35, when the periodic devices that had met the burst woke
  again, it was 2.2 to 2.6 s. No node exceeded 4.7 GB or logged an error.
- The drain wakes the burst's devices together. **Commits then fell below 50/s for 13 s**, and reached at most 625/s before its 30 s ended.
  The machines used only 1.5 to 2.0 cores in those 13 s, so connection shedding or the generators may be the cause. It was not traced, nor run on the old build.

## Earlier runs of peak.toml
All 40 GB of data, three generators. A and B are two sets of VMs. Runs last 70 s unless stated, with `--load-multiplier`.

| Machines, build | Offered commits/s | Acknowledged | p50 / p99, s | Wakes complete | Unresolved writes | Generators' CPU, s; p99 lag, ms |
| --- | --- | --- | --- | --- | --- | --- |
| A, `038e029` | 2,358 | 2,370 | 1.15 / 1.80 | 100.0% | 0 | 495; 1 |
| A, `038e029` | 2,640 | 2,426 | 2.50 / infinite | 86.7% | 1,558 | 576; 1 |
| A, `038e029` | 3,000 for 300 s | 626 | infinite / infinite | 4.5% | 0 | 3,260; 2 |
| B, `038e029` | 750 | 745 | 1.07 / 1.55 | 100.0% | 0 | 207; 0 |
| B, `038e029` | 1,500 | 1,521 | 1.11 / 2.51 | 100.0% | 0 | 341; 0 |
| B, `038e029` | 2,400 | 2,401 | 1.17 / 2.13 | 100.0% | 0 | 542; 2 |
| B, `038e029` | 2,700 | 1,060 | 7.42 / infinite | 43.1% | 16,811 | 707; 2 |
| B, `038e029` | 3,000 | 723 | infinite / infinite | 17.9% | 23,362 | 739; 3 |
| A, with the fix | 2,100 | 2,107 | 1.12 / 1.44 | 100.0% | 0 | 461; 2 |
| A, with the fix | 2,400 | 2,404 | 1.12 / 1.69 | 100.0% | 0 | 516; 2 |
| A, with the fix | 3,000 for 120 s | 2,330 | 7.18 / infinite | 49.9% | 4 | 1,259; 2 |

"The fix" is the change of `45454ca`, built just before that commit. B's runs at 1,500 and 750/s followed its two overloaded runs. Their first 10
and 20 s had a p99 of 3 to 6 s, and the rest about 1.2 s. The machines were 55 to 75% busy at half the load, probably with the compaction
that the setup's `gc` had started; that was not traced.

**What limits it: CPU.** At 2,400 commits/s the machines spend 3.7 ms per commit with its 0.43 wakes, and 3,000/s allows 3.3 ms.

| Per commit at 2,400/s, all three machines | ms |
| --- | --- |
| Nodes | 2.6 |
| Stores, the tunnel, the virtual disk and other kernel threads | 1.1 |

Per wake, which has two commits, the nodes use about 6 ms. One volume with no handshakes and large batches (`saturation.toml`, `c24deff`)
costs the nodes 0.8 ms per commit, so of the 6 ms about 1.6 are the commits, and the rest is the handshake, the sync, the prefetch,
the lease and the smaller batches.

The roofline (calculated) of a wake with two commits is about 0.9 ms: 0.1 for the handshake's key exchange and signature, 0.3 for 20
datagrams at 15 µs, 0.1 for three SQL transactions (`script-runner.md`), 0.1 for replication (`raft-cpu.md`), and 0.3 to decompress
and compress some 25 pages. The nodes are **about 7 times above it**, and the profile has no peak (`node-runtime.md`).

### Collapse above capacity
`038e029` did not degrade gracefully. About 10% above capacity, commits fell to a quarter and stayed there until the load ended. Writes
had stopped holding admission permits, so the queue that triggers connection shedding no longer formed. The runtime's backlog grew to
seconds, Raft messages waited in it, and the busiest node lost its leaderships. It then forwarded 2,000 requests/s to the other two,
with no limit. `overload.md` has the fix. With it, the full `peak.toml` keeps 2,330 commits/s, but only half of its wakes complete. With `scale_out.toml --scale 0.5`, on three different sets of three machines:

| Shedding starts at, unfinished requests per core | 3,900/s offered: commits/s, wakes complete | 2,730/s offered: p99, s |
| --- | --- | --- |
| **64** | 3,978, 98.7% | 1.20 |
| 160 (the slowest machines) | 3,593, 86.9% | 4.13 |
| 32, sooner and at 75% of the accepted rate | 2,945, 66.3% | 1.19 |

The sets differ in speed by about as much as the variants, so this shows only that none collapses.

## Throughput by cluster size
```sh
lazypage-sim run benchmarks/workloads/scale_out.toml --scale $(MACHINES / 6) --load-multiplier M --duration-s 45 --drain-s 10 \
    --reuse-databases --skip-integrity-check --config client.toml --machine-count G ...
```
4-core servers, with 400 to 4,000 jobs per database, so nearly all pages are cached. M was raised or lowered by 14% until the p99
crossed 2 s, then bisected. All five runs of each size, in the order of their load; the best one within 2 s is bold.

| Machines (generators) | Offered commits/s | Acknowledged | p50 / p99, s | Wakes complete | Unresolved writes | Generators' CPU, s; p99 lag, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 3 (3) | 2,510 | 2,511 | 1.12 / 1.38 | 100.0% | 0 | 350; 1 |
| 3 (3) | 2,690 | 2,692 | 1.11 / 1.25 | 100.0% | 0 | 384; 1 |
| 3 (3) | 2,780 | **2,783** | 1.11 / 1.28 | 100.0% | 0 | 398; 1 |
| 3 (3) | 2,820 | 2,911 | 1.23 / 6.47 | 98.9% | 0 | 433; 2 |
| 3 (3) | 2,860 | 2,632 | 2.67 / infinite | 85.9% | 0 | 460; 2 |
| 6 (5) | 5,210 | 5,217 | 1.10 / 1.21 | 100.0% | 0 | 761; 2 |
| 6 (5) | 5,930 | 5,936 | 1.11 / 1.39 | 100.0% | 0 | 825; 3 |
| 6 (5) | 6,770 | **6,781** | 1.17 / 1.69 | 100.0% | 0 | 966; 4 |
| 6 (5) | 7,240 | 7,135 | 1.29 / 2.72 | 100.0% | 0 | 1,034; 5 |
| 6 (5) | 7,710 | 3,194 | 6.01 / infinite | 46.8% | 14,981 | 1,334; 10 |
| 12 (8) | 9,630 | 9,651 | 1.11 / 1.24 | 100.0% | 0 | 1,280; 3 |
| 12 (8) | 9,970 | **9,971** | 1.11 / 1.25 | 100.0% | 0 | 1,281; 2 |
| 12 (8) | 10,140 | 10,199 | 1.14 / 2.38 | 100.0% | 0 | 1,280; 2 |
| 12 (8) | 10,310 | 10,367 | 1.12 / 3.64 | 100.0% | 0 | 1,316; 3 |
| 12 (8) | 10,980 | 10,944 | 1.13 / 3.85 | 100.0% | 0 | 1,414; 4 |
| 24 (15) | 19,260 | 19,286 | 1.11 / 1.30 | 100.0% | 0 | 2,381; 2 |
| 24 (15) | 21,960 | **21,992** | 1.14 / 1.65 | 100.0% | 0 | 2,706; 4 |
| 24 (15) | 22,730 | 22,775 | 1.13 / 2.05 | 100.0% | 0 | 2,706; 4 |
| 24 (15) | 23,490 | 23,541 | 1.15 / 2.02 | 100.0% | 0 | 2,833; 4 |
| 24 (15) | 25,030 | 25,017 | 1.19 / 4.04 | 100.0% | 0 | 3,054; 6 |

**Met:** 6, 12 and 24 machines reach 122%, 90% and 99% of the three machines' 928 commits/s each. The sets of VMs differ, which explains
the 122%. Against the best set (six machines, 1,130 each), 12 and 24 reach 74% and 81%. Near the limit, a run with less load can be
worse than one with more. These runs predate the fix for overload. They are short, so they contain little compaction.

| Whole machines, ms per commit | 3 machines | 24 machines | Packets between servers per commit, 24 machines |
| --- | --- | --- | --- |
| `f7e7a7c`: each node has replicas in common with all others | 5.3 | 8.4 | 13 |
| `c24deff`: ring placement, load-aware leaders, deltas in the log, fewer datagrams | | 4.9 to 5.5 | 6 |
| `038e029`: idle traffic independent of size, and other changes | 2.9 to 3.3 | 3.0 to 3.4 | 1 |

The load per machine rose from row to row, which also lowers the cost per commit. The tunnel costs about 18 µs per packet sent and 16 µs per
packet received, plus 2.5 and 9 ns per byte (paced UDP between two VMs, 4 s per point). So the number of peers decided the scaling.

## Ten times the devices and databases
`peak_few_rows.toml --scale 10 --duration-s 90`: 400,000 devices, 59,991 databases and the full 30,000 commits/s. Only the row counts are
reduced (200,000 in the hot database, 400 to 4,000 in the others). 48 servers of **8 cores**, 384 shards, 24 generators.

| Run | Devices | Commits/s over all 90 s | p50 / p99, s | p99 commit latency, s | Generators' CPU, s; p99 lag, ms |
| --- | --- | --- | --- | --- | --- |
| 1 | 397,000 periodic | 25,669 | 1.06 / 1.23 | 0.39 | 7,607; 3 |
| 1 | The hot volume, 3,000 writers | 3,097 | 1.23 / 3.66 | 27.7 | |
| 2 | 397,000 periodic | 25,676 | 1.06 / 1.14 | 0.37 | 7,073; 2 |
| 2 | The hot volume, 3,000 writers | 3,869 | 1.22 / 3.97 | 0.54 | |

Run 2 passed, with 30,025 commits/s after the first 10 s and a p99 of 1.15 s over all devices. Run 1 **failed with 185 unresolved writes**.
Its hot volume held 4,000/s for 62 s, using 5.5 of its machine's 8 cores. Then the host took 1 to 2 cores from that VM, and the volume fell to
1,200 to 2,400/s until the load ended. The balancer had left that machine only this shard, so 4,000/s is near the limit of one machine. A hot
writer wakes once, and its first write arrives at random within the wake, so its p99 is mostly that wait. The machines averaged 2.9 busy cores.

## Destroying a machine at peak
`peak_few_rows.toml --duration-s 260 --commit-times FILE` at 3,000 commits/s on four 8-core servers, because three 4-core survivors
would not carry the load. The gap of a shard is the longest time in which no device got an acknowledgement from it; on the other shards it is at most 0.3 s.

| Build | Gap of each shard that the machine led, s | Longest gap during the repair, s | Three replicas after, s | Three copies of objects after, s |
| --- | --- | --- | --- | --- |
| `a5ac1e4` | at most 1.96 | 8.9 | 50 | 100 |
| `021dc74` | 1.41 to 1.61 | 0.23 | 42 | The run ended first |
| `038e029` | 1.42 to 1.52 | 0.30 | 41 | 135; the last store confirmed it after 186 |

Nothing was lost, no write stayed unresolved, and no operator acted. In the last run every wake completed. For 30 s, until each device had
woken once, the p99 was 2.1 s instead of 1.15 s, since a device first tries the dead leader. The first run showed two defects, both fixed: all replica
moves and the stores' repair began at the same moment and stalled the disks, and devices tried the dead node on every wake.

## Wrong measurements
- A p99 of 4 to 6 s in the first seconds of some runs came from the generators (`simulator.md`).
- A slow 8-core generator saturated at 1,570 commits/s on `f7e7a7c`, with a p99 scheduling lag of only 18 ms. The runs above kept generators
  below 6 busy cores, except in overload.

## History: before the work above

All runs: `script` mode, the bad link, default settings (fsync, TLS, three replicas), 8 shards per machine. Each server is a 4-core
VM with a node and a store; load generators are separate 8-core VMs. **Each figure is one run**, checked by the workload's
invariants without `integrity_check`. The VMs' traffic passes through tunnels on their own cores, and their processors differ by up
to a factor of two. Row counts are reduced (400 to 4,000 jobs per database), so nearly all pages are cached.

### Throughput by cluster size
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

### Ten times the devices and databases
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

### Destroying a machine under load
`peak_few_rows.toml --scale 0.2 --load-multiplier 1.5 --duration-s 200` on four servers (three of 4 cores, one of 8), at 895 commits/s,
which is below peak. One 4-core machine was destroyed about 23 s into the load.

- Nothing was lost: no violation, no unresolved write, and every wake completed.
- The longest commit took 2.6 s, against a median of 0.35 s. The p99 `wake_to_first_ack` of the whole run was 2.08 s. This bounds the
  interruption at about 2.3 s and does not prove the 2 s target; elections alone take at most 1.25 s (`raft-cpu.md`).
- With no operator, all 32 shards had three replicas on the survivors afterwards, and each surviving store held every object that remained
  after the run had deleted its volumes.
- Commits dipped again 30 s after the loss (629 in one second), when all replacements ran at once.

### Idle volumes
Three local nodes with 24 shards on the busy development machine, before and after importing 10,000 databases of 100 rows. Every node
holds every volume.

| | Anonymous memory per node, MB | CPU per node, % of a core |
| --- | --- | --- |
| No volume | 58 / 68 / 84 | 9.7 to 10.0 |
| 40 s after the imports, caches filled | 254 / 278 / 286 | 11.7 to 12.2 |
| After a restart | 84 / 91 / 100 | 7.7 to 7.9 |

**Met:** an idle volume costs about 2 KB (at most 4.2 KB) apart from the bounded caches, and no measurable CPU. The node itself idles
at 8 to 10% of a core, about half of it Raft heartbeats.

![Throughput against cluster size in release 0.1.0](../../docs/plots/scaling.svg)
