# K573: the feed lists no row of a table whose UNIQUE constraint has a column with a DEFAULT

Status: fixed

**Found by** an independent test of the connectors, in every run.

**Effect.** Each commit that touched the table was `malformed`, without the rows of any table.

**Cause.** `TableLayout::parse` reads a default from a scratch database that has no b-tree for an automatic index. SQLite chose that index as covering, and reported corruption.
A WITHOUT ROWID table with an application's collation in its key failed too.

**Fix.** The read names its b-tree, and the scratch connection supplies any collation. The proposed `NOT INDEXED` alone does not do: SQLite ignores it for a WITHOUT ROWID table, which needs `INDEXED BY` its key.
The report also proposed an error in place of `malformed`. That was rejected, since one damaged volume would then stop a consumer for all.

**Tests.** `feed/unique_column_with_default_is_malformed`, the unit test of `layout.rs`, and the generated schemas of `crates/cli/tests/end_to_end/feed/schemas.rs`.
