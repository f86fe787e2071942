# Server CPU and memory during the work on 0.4.0

[results-0.4.md](results-0.4.md#server-cpu-per-commit) has the release's figures and their method. Each series ran on another VM, so only its ratio is comparable.

## Before huge pages
| Three runs each of `morning.toml` | CPU per commit, ms | p99 from wake to commit, s | Wakes complete |
| --- | --- | --- | --- |
| Commit `eb91112e` | 2.11; 2.24; 1.67 | 1.43; 1.42; 1.37 | All |
| 0.3.0 | 4.11; 4.24; 4.08 | Unbounded in each | 90.8%; 88.8%; 87.9% |

At scale 0.1, one run of `national.toml` for 60 s took 4.12 ms per commit, at commit `81974a65` with link-time optimization.
At the end of one run's load, the largest node and its workers had a PSS of 3,046 MiB in `morning.toml`, and 2,221 MiB in `national.toml`.

## One busy volume
`saturation.toml` ran in `script` mode for 12 s, with three nodes pinned to four cores each of an idle AMD EPYC VM. The builds alternated, and no run had a violation.
The new build had [huge pages](../decisions/huge-pages.md), and not yet the [prelude cache](../decisions/prelude-cache.md).

| Pair | 0.3.0, commits/s | New | Ratio |
| --- | --- | --- | --- |
| 1 | 1,247 | 2,668 | 2.14 |
| 2 | 1,151 | 2,623 | 2.28 |
| 3 | 1,295 | 2,418 | 1.87 |

The goal is 2 in the worst pair, so it is missed.

## The release against its goals
| Goal | Result at `b893e608` |
| --- | --- |
| A fifth of 0.3.0's CPU per commit in `morning.toml`; first, a third | Missed: 0.48, 0.48 and 0.36. The last pair's 0.3.0 lost much time to its host. The earlier series had 0.51, 0.53 and 0.41 |
| A p99 of 1.3 s | Missed: 1.38 to 1.43 s. Warm devices of the small volumes have 1.25 to 1.30 s, and those of the largest 2.04 to 2.09 s |
| Twice the load, with 99.9% of wakes and a p99 of 1.6 s | Missed: 99.84% and 2.90 s, in one run that waited for its host |
| A sixth of 0.3.0's CPU per commit in `national.toml` | 4.08 ms at scale 0.1, while two other cores generated databases. 0.3.0 was not run beside it. The gains of one node's load do not show against 4.12 ms on another VM |
| The memory budget of 4,608 MiB | Met in these runs: at most 3,586 MiB. 0.3.0 reached 3,188 |

## A one-row commit on 1,000 tables
CPU time of the client and the nodes on 1,000 tables, divided by that on 5. These are three rounds on a busy machine, of a build without LTO
from before the version was set. The goal is at most 2.

| Interface | Ratio |
| --- | --- |
| Python, `checked` | 0.76; 1.00; 1.12 |
| Python, `script` | 0.96; 0.87; 1.05 |
| Python, `strict` | 1.30; 1.35; 1.14 |
| Node.js, `checked` | 1.04; 0.94; 0.92 |
| `lazypage sql --remote` | 0.83; 1.19; 0.97 |
| `lazypage sql --replica`, one process per commit | **3.39; 3.62; 3.01**: 96 to 114 ms against 27 to 38. Each process parses the schema, which is the likely cause |

[shared-schemas](../decisions/shared-schemas.md#the-extensions-commit) has the extension's 1.5 to 1.8. The browser and the mobile bindings were not measured.
