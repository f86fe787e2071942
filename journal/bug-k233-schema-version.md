# K233: `PRAGMA schema_version` differs from the snapshot

Status: partly fixed: the SQLite extension runs in the application's own SQLite, which still returns the presented cookie

Found by a model tester of the core. It returned 4 where the snapshot has 2, and a write based on it conflicted.

**Cause.** The VFS adds an offset to the cookie to make SQLite reload its schema.

**Fix.** The runner's SQLite subtracts the offset when SQL reads the cookie.

**Cost.** None known.

**Tests.** `core/schema_version_differs_from_snapshot`.
