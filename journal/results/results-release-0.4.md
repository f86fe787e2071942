# The checks of release 0.4.0

## Data of earlier releases

`upgrade/upgrade_after_kill_keeps_all_data` covered 0.1.0 and 0.2.0. For 0.3.0, only idle servers had been killed. The case now kills all three
releases under load, and runs `integrity_check` through each old replica. Its 39 checks passed at the first run, so no loss was found.

The rolling upgrade still starts from `f98ed60b`. It has format version 4, and no tag has changed since. A release cannot name its own commit, so
the next change should pin the commit of 0.4.0.

## The fixture

The first fixture of 0.4.0 preceded forks, minute snapshots, consumers and backups. It was regenerated with the code of `1476606a`.

A wrong guess was that the test would check the minute snapshot once the fixture was 15 minutes old. Expiry follows the shard's clock, which
stands still in a fixture: the test also passed with the wall clock 400 days ahead. So the writer uses a retention of one minute, and waits until
it has passed. The test asserts that the snapshot before the minute's last one has expired.

## Programs of 0.3.0

| Examples | How they are checked |
| --- | --- |
| Shell, SQL and Python | `.ci/run-earlier-examples` runs them with the scripts of `270b0c88`, in 13 s |
| Kotlin, 10 of the 11 Rust blocks, and the cluster file | They equal today's examples, which CI checks |
| The browser | Today's example is the old one with a further transaction |
| Rust's resolution of a conflict | Today's example makes the same call, but chooses the resolution by `is_replaced` |
| systemd and Docker | Not run. The backup script is removed, which the changelog states |

A comparison of all `--help` pages, Python signatures and metric names with 0.3.0 found no removed name.

## A fresh clone

| Check | Result |
| --- | --- |
| `cargo run --release -- demo` | Passed |
| `pip install ./bindings/python`, without a lock file | Passed. That wheel and the release command ran the README and all 18 guide pages in empty directories |
| `npm pack`, installed in an empty directory | Both examples of nodejs.md ran |
| The files that the Dockerfile copies | **Failed**: the workspace had gained `bindings/node`. CI now resolves those files |
| `cargo test` with `ulimit -n 1024` | **Failed**: 6 of the store's 27 tests ran out of descriptors. `.cargo/config.toml` now raises the soft limit |

CI runs one process for each test, so it cannot show the last fault. These ran under plain `cargo test` with 8 threads: all unit tests, and the
suites `client`, `store`, `transport`, `vfs`, `runner`, `partial_writes`, `sequencer` and `disk_cache`. They were chosen by a search for
process-global state. The other suites were not run in that way.

## Figures

The [peers](results-peers.md#release-040) and the photos were measured again. `queued.toml`, `sleeper.toml`, and the import and export of a large file were not, so
their figures are only in [results-before-0.4.md](results-before-0.4.md).

## Left as it is

- A mistyped volume name binds a new replica directory to that name. The command line reference now says so.
- The wheel and the npm package contain no licence text and no README.
