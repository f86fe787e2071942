# One connection state machine for the shell, the DB-API and the mobile bindings

## Problem
Release 0.1.0 had two transaction state machines, one in the shell (Rust) and one in the DB-API (Python), and none for
Kotlin and Swift. Both sent a pragma to whichever pooled SQLite connection was free. These faults followed:

| Input | Result in 0.1.0 |
| --- | --- |
| `PRAGMA foreign_keys = OFF`, then a table rebuild | The pragma was dropped, and the cascade deleted every child row |
| Two reads whose parameters have the same `repr` | The second replaced the first one's read token: a lost update |
| A `:name` without a value in script mode | It took an earlier statement's value |
| `last_insert_rowid()` in the next transaction | 0 |
| `BEGIN` without its semicolon | The statement after it was dropped, and the rest committed |
| `SELECT 1; /*` at the end of a line in the shell | The lines of the comment ran as SQL |

The last three were found while writing the replacement.

## Options
1. **Fix each state machine where it is.** The least work, but a third copy for the mobile bindings would follow, and
   the two copies already disagreed about savepoints and about a failed `BEGIN`. Not built.
2. **Give each connection its own SQLite handle for its whole life.** Pragmas and temporary tables would then stay by
   themselves. But the server would still lack them, which is the actual fault, and a read would hold a view and its
   lease for as long as the application is idle. Not built.
3. **One `Connection` in the client, which holds settings as a value and borrows a SQLite handle per transaction.** Chosen.
   It parses transaction control itself, turns named parameters into positional ones per statement, and keys reads by the
   digest of their SQL and values. Python keeps only cursors, adapters and row factories.

## Decisions
- **`PRAGMA foreign_keys` inside a transaction raises.** SQLite ignores it there. With foreign keys on by default, that
  silence deletes rows. It applies after uncommitted schema changes alone, because module `sqlite3` would have committed
  those, and Alembic creates its version table first. Django expects the silence in `loaddata`, so its backend tests
  `in_transaction` instead.
- **Alembic's batch migration issues no pragma at all**, since SQLite's default is off. Honouring the pragma was therefore
  not enough: the test without a pragma still lost all 4 child rows. Turning foreign keys off by default would have
  changed every program of 0.1.0. Instead `DROP TABLE` cascades only after an explicit `PRAGMA foreign_keys = ON`.
- **`executescript` and schema changes stay inside the DB-API transaction**, as in 0.1.0 and in `sqlite3` with
  `autocommit=False`. The legacy behaviour of `sqlite3` commits each of them, which costs a round trip per statement and
  would drop the read tokens of the pending transaction.
- **`lazypage.Row` is `sqlite3.Row`.** Applications assign `sqlite3.Row`, whose constructor accepts only a
  `sqlite3.Cursor`. A cached cursor of an empty query with the same column names satisfies it, and no copy of the class is needed.
- **Text that is not UTF-8 is a value of its own**, not an error in the runner. An error would make `SELECT *` fail in the
  shell, and would hide such a row's conflict.
- **`connect` shares a replica within a process.** A connection pool opens several connections, which got `ReplicaLocked`.
