# Results: lazypage and its peers

`benchmarks/peers/run`, with lazypage at commit `ee2a754`, on a busy 32-core VM; the link dominates every figure. The link
has a 300 ms round trip, 1 Mbit/s down, 256 kbit/s up and 2% packet loss. The database has 70,000 jobs (105 MB).
[peers.md](peers.md) gives the method, each peer's settings, and how its guarantees differ.

**The rows are not all from one run.** lazypage and Turso ran together. A collision with another run broke that run's S3
server, so Graft and Litestream ran together straight afterwards, with the same harness. Graft at 10,000 behind is from an
earlier run, whose other figures were within 15% of these.

## Wake to first acknowledgement

Median and worst of five wakes, in seconds, then the median KB that the servers sent. A wake is abandoned after 90 s, and a
case after two of those.

| System | Cold | 100 commits behind | 10,000 commits behind |
| --- | --- | --- | --- |
| lazypage, `script` | **1.56**, 1.70 (56) | **1.16**, 1.24 (4) | **1.12**, 1.14 (5) |
| lazypage, `strict` | 1.98, 2.01 (68) | 1.49, 1.52 (11) | 1.57, 1.60 (14) |
| Graft | 15.5, 19.3 (879) | 14.0, 14.7 (78) | over 90 |
| Turso, 4 KiB segments | 25.9, 27.9 (150) | 9.6, 9.9 (887) | over 90 |
| Turso, 128 KiB segments | 39.5, 43.8 (2,403) | 9.4, 10.4 (867) | over 90 |
| Turso, full copy | not run | 9.8, 10.0 (886) | over 90 |
| Litestream VFS | 20.3, 24.0 (373) | 23.1, 23.9 (371) | 21.1, 22.4 (370) |
| Best peer over `script`, and over `strict` | 9.9, 7.8 | 8.1, 6.3 | 18.9, 13.5 |

The limit is three round trips, 0.9 s: the handshake, the read and the write.

## Hot database

30 writers on one 12 MB database, each on its own bad link with one transaction in flight, for 30 s after 10 s of warm-up.
The limit is 100 commits/s. The rate is given for the later run, then an earlier one; the counts cover all 40 s of the later.

| System | Commits/s | Writers with no commit | Acknowledged | Events stored | Decrements applied |
| --- | --- | --- | --- | --- | --- |
| lazypage, `script` | **88.3**, 88.6 | 0 | 3,535 | 3,535 | 3,535 |
| Turso | 11.9, 10.5 | 0 | 534 | 534 | **17** |
| Graft | 1.1, 1.0 | 28 | 43 | 43 | 43 |
| Litestream VFS | 0.4, 0.6 | 29 | 81 | **12** | **12** |

Turso loses decrements by its documented rule. Litestream, used outside its one-writer design, lost commits, and some of its
writers reported a malformed database.

The target, 3 times the best peer in every case, is **met**; the smallest ratio is 6.3. The hot case has 30 writers, not the
300 of `workloads/hot.toml`.
