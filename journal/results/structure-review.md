# Structure review before 0.1.0

The review covered 75,000 lines in 20 crates and four bindings, at commit `973d585`.

## Method

| Question | How it was checked |
| --- | --- |
| Do dependencies point one way? | Each manifest against the table in [architecture.md](../../docs/internals/architecture.md) |
| Is anything written twice? | A search for runs of six equal or same-shaped lines. Then, because that misses the same logic in other words, a search for the calls that plumbing needs: `rename`, `setrlimit`, `UNIX_EPOCH`, varints, hex |
| Is anything dead? | Public items that nothing names, or only tests; dependencies that no source names; options and environment variables |
| Does a file have one job? | The header and length of every file over 215 lines; functions over 85 lines |
| Are names plain? | The first word of every function name, and every name of one word |

It did not read every function. Each crate's internals were reviewed separately, together with its defects.

## What held

No crate depends against the documented direction, and `consensus`, `core` and `link` depend on no other crate. No file had more
than 500 lines. The one switch that is off by default, `post_quantum`, names its journal entry.

The search for equal lines gave 76 pairs, of which 61 were lists of fields or imports. It found none of the duplicates that
mattered most, in the first four rows below: those were the same idea in other words.

## Findings

| Finding | Change |
| --- | --- |
| Atomic file replacement was written by hand in `client`, `cluster`, `placement`, `store` and `transport`. One copy lacked the directory's fsync, and one left its temporary file after Ctrl-C | All but the store's use `atomic-write-file` |
| Two TUN link emulators | The transport example's was deleted, with the mode that needed it |
| Raising the limit on open files, twice, in `unsafe` code | `rlimit` |
| Two TOML readers that hide secrets in errors, of which one gave no line number | One, in `transport` |
| **`crates/core` had no test**, although it holds the decoders of all network input. An unused `proptest` dependency gave it away | `crates/core/tests/decoders.rs` |
| No test covered metrics, logs, health endpoints, or hot volumes and lag in `cluster status` | `crates/cli/tests/end_to_end/monitoring.rs` |
| Six public functions had no caller, and others only tests | Deleted or tested |
| Unused dependencies, and versions repeated in several manifests | Removed, or moved to the workspace |
| `cluster/src/local.rs` and the simulator's run and device state each had several jobs | Split |
| Everyday verbs: `note_`, `rehearse_`, `stamp_`, `unite_` | Renamed |
| No linter or type checker on shell, JavaScript and Kotlin, and no type checker on most Python | ShellCheck, ESLint, `tsc`, ktlint, Ruff and strict mypy run in CI |

## Left as it is

- The store keeps its own file replacement, because it recognizes and deletes its temporary files at startup.
- The mobile binding repeats the lists of error kinds and values, because UniFFI generates code only from types in its own crate.
- Four decorators of `Transport` each forward the same three methods. A shared adapter would be as long as the copies.
- `ports.rs` and `health.rs` in `crates/cluster` are written by hand. No library reserves a port across a server's restart, and an HTTP
  client would be a large dependency for reading one status line.
- `crates/store` holds the metrics and health server that the node uses too. A crate for one file was not worth it.

## Second pass: `crates/replica` and `crates/client`

This pass read all source of both crates but their tests, at commit `d030d82`. The search for equal lines found only signatures and
field lists there. The defects came from two questions: who receives each report, and which of the server's limits does the client
never check? Each has a regression test.

| Defect | Fix |
| --- | --- |
| **A write could be applied to another device's row.** After `SnapshotExpired`, a `strict` write with `retry` called `sync()` and dropped the report. That marked a refused insert as reported, so the write no longer depended on the insert whose provisional rowid it named | It calls `sync_before_write` |
| **The same could happen after a restart**, because reassigned rowids that awaited a report were kept only in memory | The replica's journal stores them |
| That list was also cut off at 1,024 ranges, so new writes were not checked against further ones | Above 1,024, new writes are refused until a sync |
| The digest of a raw page write left out its page count, so a reused id with another page count counted as a retry | It includes a page count that the caller set. An inherited one would make a retry on a newer snapshot look like another write |
| A fetch of pages that had changed in more than 1,024 different syncs declared more groups than a node accepts, on every attempt | The oldest groups are not declared |
| A write whose late recording required more than 1,024 others would make a node reject every exchange that carried it. Once sent, it could not be discarded | It is cancelled with `LimitExceeded`, which queueing already returned in that case |
| Each sync that failed behind an undecided write stayed in memory with its lease: 31 leases after 30 syncs | At most four such syncs are kept |

| Finding | Change |
| --- | --- |
| `client/src/write.rs`, `sql/write.rs`, `engine/exchange.rs` and `replica/src/store.rs` each had two jobs or more | `pending_write.rs`, `sql/attempt.rs`, `engine/watcher.rs` and `memory_store.rs` were split off |
| Written twice or more: polling a stream until a deadline, the encoded size of a value, the page size check, the search for pinned rowids, building a statement | One of each |
| `SyncWish`, getters without a verb, and variables that said `queued` for undecided entries | Renamed |
| The shard tests and the simulation each had a faulty object store. Only one lost replies and checked that no name is reused, and only the other applied writes after their error | `lazypage_shard::testing::FaultyStore` does all three. A seed gives another history than it did before this change. Seeds 0 to 999 then showed no violation |

Left as it is:
- `admin.rs` has a backoff loop of its own, with the same two constants as `engine/retry.rs` and no jitter. It also draws ids from
  `rand::random`, which repeats in a forked child, where `SystemPlatform` asks the operating system. A client does not survive `fork` anyway.
- The import takes SQLite's byte-range locks through `libc`, because the standard library locks only whole files.
- The replica's journal is written by hand, because it must run on the six files of a `DeviceStore`, in a browser too.
