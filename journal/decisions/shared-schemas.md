# One SQLite connection for all volumes of a worker

[Schemas in a worker](../../docs/internals/schemas.md) describes the result.

## Problem
In release 0.3.0, a worker kept 64 idle connections, each for one volume (K39). A node has hundreds of volumes in mid-wake, so nearly
every request opened a connection, parsed the schema, loaded the recorder's table descriptions and compiled its statements. A volume with
statistics was parsed again for every request. With 91 tables, a commit took 17 to 19 ms of server CPU, against 3.5 ms with 7 tables.

## Method
`cargo run --release -p lazypage-executor --example measure_tenants -- 667 32,128,2000` runs 4,000 wakes of `national.toml` through one
pool on one thread, from pages in memory. 667 volumes, with 160 devices awake, are the share of one node in three at scale 0.1. A commit
includes its 1.7 reads, and the first use of each volume. The example uses the system's allocator.

Each figure is one run on a machine with a load average of 40 to 300, in µs of thread CPU time per commit. Runs of the same configuration
differed by up to 35%. So only factors are results, and the small steps below are not established.

## Options

| Option | 32 MiB | 128 MiB | No limit (memory used) |
| --- | --- | --- | --- |
| A connection for each volume, in a pool sized by memory. Statistics unload the schema, as in 0.3.0 | 12,548 | 8,392 | 5,262 (299 MiB) |
| The same, keeping the schema while the pages of the statistics are unchanged (flag `dedicated`) | 12,898 | 3,268 | 1,137 (619 MiB) |
| The same, parsing only the objects in use (flags `dedicated used-tables`) | 3,093 | 1,225 | 631 (391 MiB) |
| **One connection that shares parsed tables** | **1,572** | **828** | **702 (181 MiB)** |
| The same without ANALYZE | 905 | 640 | 692 (97 MiB) |
| The same with identical schemas and no ANALYZE | 455 | 389 | 478 (1 MiB) |

- **A pool sized by memory** needs 0.9 MiB for each volume, so its cost depends on the number of volumes. It remains as the fallback.
- **Parsing on demand** was not built. Its row is an estimate, from volumes in which the 77 unused tables were dropped. A real one would
  also scan all rows of `sqlite_schema` for foreign keys, and would parse fewer than 23 tables for some requests. It isolates volumes best,
  and would also help a device's first statement. But each volume still opens a connection and compiles its statements, also where all
  schemas are equal, as in `morning.toml`.
- **Sharing only byte-identical schemas**, as SQLite's `reuse-schema` branch and an earlier prototype do, gained 900 µs per commit in
  `morning.toml`. It gains nothing in `national.toml`, where statistics differ between most volumes and half have custom columns.
- **Sharing tables** was chosen. It contains the previous option, and a custom column costs the parse of one table.
- **Sharing a statement between catalogs** with other statistics was not built. The plan decides the order of rows, and so the result of
  `LIMIT` and the assignment of rowids. It must be the plan that the device had.

## Steps

| Change | 32 MiB | 128 MiB | No limit |
| --- | --- | --- | --- |
| Shared tables and catalogs, and foreign keys that are resolved at a table's first use | 1,614 | 1,118 | 787 |
| Link a catalog only for a compilation; cache the tables by root page | 1,283 | 841 | 875 |
| Confirm the schema's pages by their stamps | 1,572 | 828 | 702 |

The profiles show the last two steps better than the times. Linking fell from 16% of the samples to 6%, although the second profile had
more compilations. Reading and hashing the pages of the schema and the statistics fell from 17% to about 3%.

## Whole nodes
These are three runs of a release build, on a machine with a load average of about 30.

600 volumes woke in rotation. A wake took 4.03, 3.41 and 4.88 ms of node CPU with 7 tables, and 4.26, 4.26 and 3.99 ms with 150.
In an earlier measurement, release 0.3.0 took 3 to 4 ms and 13 to 19 ms.

One device made 150 one-row commits in sequence, after 30 others. The table has its CPU time plus that of the nodes, in ms per commit.

| Interface | 5 tables | 1,000 tables |
| --- | --- | --- |
| Python, `checked` | 8.4; 5.3; 3.9 | 7.1; 4.2; 4.3 |
| Python, `script` | 7.5; 4.5; 3.0 | 6.1; 3.4; 4.5 |
| Python, `strict` | 8.9; 5.8; 4.1 | 9.0; 6.5; 7.5 |
| SQLite extension | 6.9; 4.4; 5.6 | 17.5; 14.9; 16.4 |

The extension missed the goal of at most twice the cost. [worker-cpu](worker-cpu.md) has the profile of `national.toml` on whole nodes.

## The extension's commit
Each COMMIT derives a script from its pages, and that visited every object of the schema several times. `benchmarks/large_schema.py` gives these
ms per commit, as the median of three rounds on a busy machine, with `foreign_keys` on.

| Build | Device, 5 tables | Device, 1,000 tables | Device and nodes, 1,000 tables over 5 |
| --- | --- | --- | --- |
| Before | 2.3 | 21.6 | 3.9 to 6.1 |
| Cache the parsed schema and foreign keys; skip b-trees whose root was not accessed; keep the result of the search for math indexes | 2.3 | 11.3 | 2.5 to 3.3 |
| Also build no guard for a foreign key without a changed value; filter the tables before `pragma_foreign_key_list` | 2.8 | 6.8 | 1.5 to 1.8 |
| The same with `foreign_keys` off | 2.6 | 4.1 | 1.2 to 1.3 |

The three changes of the second row were not measured apart. Those of the third had 11% and 15% of the samples before.
The guard for new foreign keys was meant to filter the tables first, with an EXISTS. The profile showed that SQLite ran the pragma for every table.
The nodes take about as much for either schema. The device still hashes the schema's pages twice, and the guards scan `sqlite_schema`.

## What went wrong
The generated test in `tests/runner/tenants.rs` found the first three faults.
- The statistics were loaded under the script's `reverse_unordered_selects`. A table's row count is that of its last row in
  `sqlite_stat1`, so the plan differed from that of a new connection. The load now ignores that setting, on every connection.
- With linking deferred, `insert_source.c` looked up a trigger's table by name while its statement ran, and found another volume's table.
  The guess that only a compilation uses names was wrong. Each lookup by name now links first, and a trigger points to its table.
- `case_sensitive_like` hid virtual tables from a connection (K473). That fault was older.
- The first design freed the triggers of foreign key actions at each switch. Compiled statements point to them, so a catalog now owns them.
- The first load of 1,000 tables exceeds the 10 ms of an inline run. The penalty then sent the volume to the pool's workers: its first 180
  commits took 15 ms each, and later ones 4 ms. An interrupted load now keeps its tables, and the node repeats the run at once.

## Distance to the roofline
Identical schemas take about 430 µs per commit, or 160 µs per request. In the last profile, which had 300 volumes, SQLite's own execution
took 42% of the samples. Compilation took 15%, the first use of a volume 9%, and the row observer 7% within those 42%.
No other function of the runner had more than about 4%, so its own overhead was not reduced. Much of the rest is probably misses of the
processor's caches, since each catalog has its own copy of each statement.

## What remains
- ANALYZE gives most volumes a catalog of their own. It adds 190 µs at 128 MiB, and nothing measurable once all catalogs fit. The next
  step is to compare the bytecode of a new statement with that of other catalogs, and to keep one copy. SQLite compiles a statement again
  when some parameters change, so such a statement must leave the other catalogs then.
- Tables with different root pages are not shared. Volumes that were created by different migrations then parse those tables once each.
- Volumes with virtual tables use dedicated connections.
- A schema whose rows cannot be read within 10 ms never runs inline. That is an estimated 3,000 tables.
- A device still hashes the pages of its schema after each sync. Its page source could supply stamps too.
