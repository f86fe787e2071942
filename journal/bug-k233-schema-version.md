# K233: `PRAGMA schema_version` differs from the snapshot

Status: partly fixed. In the extension it still differs after two schemas with one cookie, since an unpatched SQLite reloads only for another cookie.

Found by a model tester of the core. It returned 4 where the snapshot has 2, and a write based on it conflicted.

**Cause.** The VFS adds an offset to the cookie to make SQLite reload its schema.

**Fix.** The runner's SQLite subtracts the offset when SQL reads the cookie.

**Cost.** None known.

**Tests.** `core/schema_version_differs_from_snapshot`.

**The extension.** It runs in the application's SQLite, which returns the presented cookie. The VFS now remembers which schema
it presented under each cookie, including those of the connection's own commits, and presents the stored cookie again for the
same schema: `known/k233_extension_schema_version_exceeds_snapshot`. If a discarded write and another device's commit gave
one cookie to two schemas, the offset is needed: `known/k233_two_schemas_share_a_version`.

**A failed attempt.** At the trace event of the pragma, the extension ran a query to make SQLite reload the schema, and then
presented the stored cookie. The case still read 4 for 3. The likely cause is that the pragma already counts as a reader, so SQLite
keeps the lock and the header of that query.
