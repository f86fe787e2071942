# Results: lazypage and its peers

## Release 0.4.0

Four invocations of `benchmarks/peers/compare.py` with `--systems` and `--cases`, on 24 cores of a shared VM. lazypage had the code of `b893e608`, without
link-time optimization. [Performance](results-0.4.md#peers) has the table. Every wake is a row of
[peers-wake.csv](../../benchmarks/results/peers-wake.csv), and every hot case one of [peers-hot.csv](../../benchmarks/results/peers-hot.csv).

| Invocation | Load average |
| --- | --- |
| The peers' wakes | 67 to 367, much of it from compilers at idle priority |
| lazypage's wakes | About 14 to 69 |
| 300 writers of Turso and Litestream | 59 at the start |
| 300 writers of lazypage and Graft | 28 to 52 |

The peers had the busier machine, but their median wakes are within 13% of those below, in both directions. The best peer takes 14, 13 and 27 times as long as `checked`,
and at least 8.8 times as long as the other modes. All 36,190 acknowledged writes of lazypage were stored. Turso stored 2 of 559 acknowledged decrements, and Litestream 25 of 421.

**A regression since 0.2.0.** A cold `checked` wake and every `script` wake take about 0.3 s longer, which is one round trip. Release 0.3.0 already has it, and had not been
measured here. The cause was not looked for. These are the medians of five wakes, with 0.3.0 run directly after 0.4.0:

| Wake | 0.2.0, from below | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| `checked`, cold | 0.90 | 1.19 | 1.13 |
| `checked`, 100 behind | 0.81 | 0.81 | 0.76 |
| `script`, cold | 0.85 | 1.20 | 1.12 |
| `script`, 100 behind | 0.83 | 1.14 | 1.10 |
| `strict`, cold | 1.25 | 1.17 | 1.13 |

## Release 0.2.0

One invocation of `benchmarks/peers/run` at commit `ca6dc4a`, on the bad link. It shared a 32-core VM with other work, at a load average of 19 to 38,
and had no reserved cores. That may slow the peers' hot cases, although their rates are close to those below. A new lazypage device has `hints`.

Median and worst of five wakes on the 105 MB database, in seconds, then the median KB that the servers sent. The limit is now two round trips, 0.6 s.

| System | Cold | 100 commits behind | 10,000 commits behind |
| --- | --- | --- | --- |
| lazypage, `checked` | **0.90**, 1.02 (40) | **0.81**, 0.85 (6) | **0.81**, 0.85 (6) |
| lazypage, `script` | 0.85, 0.95 (42) | 0.83, 0.86 (6) | 0.81, 0.81 (7) |
| lazypage, `strict` | 1.25, 1.41 (43) | 1.18, 1.27 (14) | 1.16, 1.17 (14) |
| Graft | 17.4, 21.8 (869) | 14.6, 16.5 (78) | over 90 |
| Turso, 4 KiB segments | 26.9, 28.3 (151) | 10.1, 10.7 (884) | over 90 |
| Turso, 128 KiB segments | 41.3, 44.5 (2,417) | 9.7, 10.8 (883) | over 90 |
| Turso, full copy | not run | 9.7, 9.8 (887) | over 90 |
| Litestream VFS | 21.4, 25.3 (371) | 20.6, 23.5 (370) | 20.8, 23.2 (371) |
| Best peer over `checked`, and over `strict` | 19, 14 | 12, 8 | 26, 18 |

| 300 writers | Commits/s | Writers with no commit | Writers that failed or hung | Acknowledged | Events stored | Decrements applied |
| --- | --- | --- | --- | --- | --- | --- |
| lazypage, `script` | **925** | 0 | 0 | 36,853 | 36,853 | 36,853 |
| Turso | 15.1 | 64 | 9 | 871 | 871 | **1** |
| Graft | 1.1 | 298 | 0 | 45 | 45 | 45 |
| Litestream VFS | 0.9 | 291 | 233 | 375 | **13** | **13** |

## Release 0.1.0

One invocation of `benchmarks/peers/run`, with lazypage at commit `3bb46f3`. It took 21 minutes, with the peers installed and the
server built beforehand. Servers, devices and links shared six reserved cores of a 32-core AMD EPYC VM, whose disk and memory
other work also used. The link has a 300 ms round trip, 1 Mbit/s down, 256 kbit/s up and 2% packet loss.
[peers.md](../decisions/peers.md) gives the method, each peer's settings, and how its guarantees differ.

The target, 3 times the best peer in every case, is **met**. The smallest ratio is 7.1 in `script` mode and 5.8 in `strict`.

### Wake to first acknowledgement

The database has 70,000 jobs (105 MB). Median and worst of five wakes, in seconds, then the median KB that the servers sent.
A wake is abandoned after 90 s, and a case after two of those.

| System | Cold | 100 commits behind | 10,000 commits behind |
| --- | --- | --- | --- |
| lazypage, `script` | **1.62**, 1.74 (39) | **1.35**, 1.43 (6) | **1.09**, 1.12 (4) |
| lazypage, `strict` | 1.92, 1.99 (42) | 1.66, 1.89 (11) | 1.45, 1.49 (11) |
| Graft | 16.8, 20.9 (880) | 12.9, 13.5 (76) | over 90 |
| Turso, 4 KiB segments | 27.7, 28.4 (152) | 9.6, 10.0 (886) | over 90 |
| Turso, 128 KiB segments | 41.4, 43.9 (2,409) | 9.8, 11.3 (880) | over 90 |
| Turso, full copy | not run | 9.6, 10.2 (881) | over 90 |
| Litestream VFS | 21.3, 27.5 (369) | 21.7, 22.1 (372) | 20.4, 22.1 (372) |
| Best peer over `script`, and over `strict` | 10.4, 8.7 | 7.1, 5.8 | 18.7, 14.1 |

The limit is three round trips, 0.9 s: the handshake, the read and the write.

lazypage is slower at 100 commits behind than at 10,000. Its cold and near wakes fall in the first seconds of the run, while the other
cases write their histories on the same cores and disk. That is the likely cause, and was not isolated; an earlier harness, which ran
the cases in turn, measured 1.16 s there at commit `ee2a754`.

### Hot database

300 writers on one 12 MB database, each on its own bad link with one transaction in flight, for 30 s after 10 s of warm-up.
The limit is 1,000 commits/s. The last three columns cover all 40 s.

| System | Commits/s | Rehearsal | Writers with no commit | Writers that failed or hung | Acknowledged | Events stored | Decrements applied |
| --- | --- | --- | --- | --- | --- | --- | --- |
| lazypage, `script` | **946** | 707 | 0 | 0 | 37,690 | 37,690 | 37,690 |
| Turso | 14.4 | 11.5, 18.3 | 58 | 116 | 743 | 743 | **3** |
| Litestream VFS | 2.9 | 4.9 | 265 | 89 | 486 | **16** | **16** |
| Graft | 1.1 | 1.0 | 298 | 0 | 43 | 43 | 43 |

The ratio to the best peer is 66. The rehearsals ran on a much busier machine, lazypage's with an earlier development build, and
Turso's 18.3 before its writers retried a reset connection.

Turso loses decrements by its documented rule, and its figure is one for its local server, which handles one connection at a time.
Litestream, used outside its one-writer design, lost commits, and many of its writers reported a malformed database.
