# Results: the morning at full scale

Build `038e029`. `lazypage-sim run workloads/morning.toml --mode MODE --config client.toml --machine-count 4 --reuse-databases
--skip-integrity-check`, at scale 1, on six 8-core servers (a node and a store each, with the defaults) and four 8-core load generators.
The invariants were checked, `integrity_check` was not, and no run had a violation or an unresolved write. The VMs' traffic passes
through a tunnel on their own cores. Times are `wake_to_first_ack` p50 / p99 in ms.

## morning.toml, scale 1

The runs are in the order shown, on the same databases, with new devices each time.

| Mode, options | customers_warm | largest_warm | customers_cold | largest_cold | All | Wakes complete | Warm KB down |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `script` | 1,411 / 1,496 | 1,495 / 1,597 | 1,621 / 1,779 | 1,928 / 2,464 | 1,414 / 1,716 | 100% | 13.4, 27.2 |
| `script` | 1,415 / 1,524 | 1,516 / 1,669 | 1,627 / 1,782 | 1,978 / 2,396 | 1,418 / 1,726 | 100% | 14.4, 30.4 |
| `script` | 1,424 / 1,559 | 1,538 / 1,713 | 1,645 / 1,815 | 2,006 / 2,253 | 1,428 / 1,752 | 100% | 15.1, 32.4 |
| `script --separate-sync` | 1,428 / 1,596 | 1,555 / 1,746 | 1,977 / 2,195 | 2,386 / 2,702 | 1,433 / 2,077 | 100% | 15.6, 35.2 |
| `checked` | 1,491 / 1,766 | 1,793 / 2,636 | 1,683 / 1,926 | 2,119 / 3,195 | 1,497 / 1,951 | 100% | 25.7, 100.7 |
| `script --load-multiplier 2` | 1,449 / 1,693 | 1,588 / 1,842 | 1,680 / 1,937 | 2,117 / 2,408 | 1,454 / 1,817 | 100% | 16.4, 34.3 |
| `script --load-multiplier 0.5` | 1,430 / 1,531 | 1,554 / 1,742 | 1,647 / 1,828 | 2,095 / 2,316 | 1,434 / 1,789 | 100% | 16.6, 34.3 |
| `script`, `45454ca`, new databases | 1,408 / 1,483 | 1,483 / 1,590 | 1,615 / 1,753 | 1,917 / 2,466 | 1,410 / 1,709 | 100% | 13.4, 27.2 |

**The main number is 1.71 to 1.75 s** in `script` mode, against 2.24 to 2.27 s before, and 1.95 s in `checked`, against 8.4 s.

- The simulator now sends a wake's first read with its sync (`Replica::sync_and_prefetch`). An application has to make that call. With
  `--separate-sync` it does not, and the p99 is 2.08 s. So about 0.3 s of the 0.5 s gained comes from the new call, which saves a cold device
  one round trip; 5% of the devices are cold, so they set the p99. That run was the fourth on these databases, which costs it about 0.04 s.
- Each run on the same databases downloads a little more than the one before, and is 10 to 30 ms slower at the p99. The cause was not
  traced; the databases have more events for each open job after every run.
- The warm p50 is four round trips (1.2 s: handshake, sync, one missed query, commit) plus transfer, so the link limits it. The servers were
  30% busy in `script` mode, and the nodes used 4.0 to 4.2 ms per commit with its share of a wake.
- The generators used 464 to 529 CPU s in `script` mode and 725 in `checked`, with a p99 lag of 2 to 8 ms.
- `45454ca` sheds connections sooner under overload. It refused none in its run.
- In `checked`, 3 to 5% of the largest volume's writes conflict, against 14 to 20% before.

`benchmarks/results/wake-latency.csv` has the p99 by load, with `peak.toml` on three 4-core servers (`results-scale-out.md`).

### Build `35d18e1`

The same command and machine sizes, `script`, on other VMs: three consecutive runs on the same databases, each with no violation, no
unresolved write and every wake complete.

| Run | customers_warm | largest_warm | customers_cold | largest_cold | largest_writers | All | Generators' CPU, s; p99 lag, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,409 / 1,485 | 1,487 / 1,599 | 1,616 / 1,764 | 1,923 / 2,478 | 1,080 / 4,123 | 1,412 / **1,706** | 540; 2 |
| 2 | 1,410 / 1,484 | 1,501 / 1,623 | 1,619 / 1,768 | 1,957 / 2,110 | 1,075 / 5,374 | 1,412 / **1,709** | 530; 1 |
| 3 | 1,425 / 1,732 | 1,547 / 1,862 | 1,655 / 1,962 | 2,019 / 2,289 | 1,145 / 4,357 | 1,430 / **1,844** | 579; 12 |

Run 3 is 0.09 s slower than the worst run above. Its generators lagged more, but the cause was not traced, and the builds did not alternate.

## sleeper.toml, scale 1

`script`, three 4-core servers and one generator; the second run continued on the same volume after 500,000 more commits.

| Group | Working set resident | KB down | `--resident-percent 1` | KB down |
| --- | --- | --- | --- | --- |
| `behind_1000` | 1,479 / 1,588 | 57 | 1,511 / 1,595 | 57 |
| `behind_500000` | 2,077 / 2,282 | 136 | 2,162 / 2,425 | 142 |
| `cold` | 2,039 / 2,248 | 145 | 2,089 / 2,319 | 149 |

The p99 of 3.5 s is **met**. "No slower than `cold`" is **missed**, by 34 and 105 ms at the p99 and by 38 and 73 ms at the median. Nearly all
the pages of such a device have changed, so it downloads as much as a cold one, and the node also checks its resident pages.

## Against the baseline

`morning.toml --scale 0.05` with `integrity_check`, all on one 8-core VM per mode, the tag `baseline` and `038e029` alternately, three runs each.
Each build ran with its own simulator. Ranges of the p99.

| Mode | Build | customers_warm | largest_warm | customers_cold | All | Warm KB down | Node CPU, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `script` | baseline | 1,523 to 1,533 | 1,707 to 1,710 | 2,269 to 2,315 | 2,166 to 2,190 | 14.0, 37.4 | 123 to 137 |
| `script` | `038e029` | 1,409 to 1,421 | 1,501 to 1,505 | 1,650 to 1,656 | 1,624 to 1,721 | 9.5, 18.4 | 75 to 89 |
| `checked` | baseline | 1,890 to 1,915 | 3,554 to 4,405 | 2,899 to 2,948 | 2,637 to 2,703 | 21.0, 68.5 | 178 to 186 |
| `checked` | `038e029` | 1,476 to 1,487 | 1,733 to 2,599 | 1,678 to 1,690 | 1,701 to 1,743 | 16.5, 46.2 | 107 to 116 |

## History: earlier builds

`lazypage-sim run WORKLOAD --mode MODE --config client.toml --machine-count 5 --reuse-databases --skip-integrity-check`, on five
8-core load generators. Each server VM has a node and a store, with the defaults. The invariants were checked, `integrity_check`
was not, and no run had a violation. The VMs' traffic passes through a tunnel on their own cores. Times are
`wake_to_first_ack` p50 / p99 in ms.

### morning.toml, scale 1, six 8-core servers

| Mode, build | customers_warm | largest_warm | customers_cold | largest_cold | All | Wakes complete | Warm KB down |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `script`, `0f27793` | 1,437 / 1,564 | 1,573 / 1,788 | 2,100 / 2,458 | 2,891 / 3,661 | 1,440 / 2,238 | 100% | 15.6, 36.4 |
| `script`, the same databases again | 1,453 / 1,571 | 1,610 / 1,841 | 2,130 / 2,506 | 2,925 / 3,326 | 1,456 / 2,267 | 100% | 17.0, 41.5 |
| `script`, `9aaff28`, new databases | 1,441 / 1,557 | 1,566 / 1,914 | 2,114 / 2,470 | 2,878 / 3,526 | 1,444 / 2,244 | 100% | 15.6, 36.4 |
| `checked`, `0f27793` | 1,541 / 5,474 | 4,283 / infinite | 2,217 / 4,471 | 4,582 / infinite | 1,550 / 8,371 | 96.9% | 26.9, 117.1 |

The generators used 552 to 603 CPU s in `script` mode, with a p99 lag of 2 ms. The nodes used about 16 cores together, 5.5 ms
per commit with its share of a wake.

`checked` misses by far. 0.8% of the small volumes' writes conflict, but 14 to 20% of the largest one's, and each conflict is
recorded and run again with the writes queued behind it. The node that leads that volume was 86% busy and the others 50 to 79%,
so its other volumes are probably the tail of `customers_warm` (p90 2.9 s, and 5.2 s at p99 without conflicts). The generators
were also importing into another cluster during this run. Moving other leaders off a busy node has not been tried.

The warm p50 is four round trips (1.2 s: handshake, sync, one missed query, commit) plus transfer. The largest volume's bytes
grow with scale, 21 KB at 0.05, 29 KB at 0.1 and 36 KB at 1, probably with its commit rate and the depth of its trees.

### Three 4-core servers, scale 1, `script`

| Workload, build | Offered commits/s | Acknowledged | All devices | Wakes complete |
| --- | --- | --- | --- | --- |
| `morning.toml`, `ef852ab`, before load shedding | 2,900 | 482 | infinite | 9.2% |
| `peak.toml --duration-s 90 --load-multiplier 0.5`, `d69ac10` | 1,500 | 1,454 | 1,142 / 5,695 | 99.6% |
| `peak.toml --duration-s 90`, `d69ac10` | 3,000 | 1,347 | infinite | 37.4% |

These machines do not carry the load. In the first run the node got 2.0 of the 4 cores, the tunnel and the kernel took 1.1, and 1.5
to 3.5% of the datagrams overflowed a receive buffer. At half the load, commits were fast (p99 765 ms) and wakes were not; the nodes
had refused connections by then, so shedding may start too early. That was not separated from the setup's refusals.

A profile of `peak.toml` at 525 commits/s, before entries were paced by the number of active groups, had 7 ms per commit and no peak:
kernel 26%, tokio 14%, SQLite and other C code 10%, standard library 9%, allocator 8%, Raft 8%, zstd 7%, QUIC 6%, TLS 6%.

The first attempt filled the stores' disks, because `gc` rewrote the 8.5 GB base of the largest volume to free a fraction of a
percent. It now spares a large base with little garbage.

### Variations at scale 0.1, all on one 8-core VM, build `a2bdbad`, one run each, with `integrity_check`

| Options | customers_warm | largest_warm | customers_cold | Wakes complete |
| --- | --- | --- | --- | --- |
| `script --load-multiplier 0.2` (nearly idle) | 1,378 / 1,431 | 1,471 / 1,549 | 2,040 / 2,306 | 100% |
| `script --cold-caches --object-storage-delay-ms 30` | 1,392 / 1,485 | 1,525 / 1,684 | 2,069 / 2,531 | 100% |
| `script --history`, 16 MB caches, `--constant-gc` | 1,430 / 1,537 | 1,565 / 1,808 | 2,092 / 2,337 | 100% |
| `strict` (2,003 unresolved writes) | 1,488 / infinite | infinite | 2,508 / infinite | 86.8% |

The history checker found no violation. Whether a node fetches a page version twice was not counted in these runs.

### A migration on the 20 GB volume

`lazypage sql V 'CREATE INDEX ... ON job (status, scheduled_at_ms)' --mode script --reserve --timeout 20m` on the three 4-core
servers, with no other load: 54 s for 13.1 million rows and 81,577 new pages. With the default timeout the command gave up after
30 s with `Unavailable` and its transaction id, and the index was still committed.

### Against the baseline

`morning.toml --scale 0.05` on one 8-core VM per mode, `8013a01` and `d69ac10` alternately, three runs each. Ranges of the p99.

| Mode | Build | customers_warm | largest_warm | customers_cold | Warm KB down | Node CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| `script` | baseline | 1,528 to 1,536 | 1,710 to 1,712 | 2,254 to 2,289 | 14.0, 37.4 | 120 to 127 |
| `script` | later | 1,438 to 1,446 | 1,576 to 1,589 | 2,268 to 2,270 | 11.8, 21.3 | 93 to 111 |
| `checked` | baseline | 1,879 to 1,905 | 3,886 to 4,760 | 2,872 to 2,905 | 20.8, 68.5 | 148 to 163 |
| `checked` | later | 1,540 to 1,840 | 2,500 to 2,511 | 2,220 to 2,279 | 19.8, 60.9 | 135 to 150 |

![Wake p99 against load in release 0.1.0](../../docs/plots/wake-latency.svg)
