# K574: DROP COLUMN and ADD COLUMN in one commit change values that the feed does not list

Status: fixed

**Found by** an independent test of the connectors, in every run.

**Effect.** The commit looked like a rename and listed no row. A copy kept NULL where the volume had the new default.

**Cause.** The node continued a table by its position in `sqlite_schema`, and compared stored bytes. A record that lacks the last columns is equal in both snapshots, although their defaults differ.

**Fix.** A table continues only if each old column keeps its position, type, default and rank in the key. `snapshots/definition.rs` compares the tokens of both definitions, without
the names that a rename rewrites. Any other difference, or a definition that it cannot split, counts as dropped and created, which is always right.

Rejected: letting the client compare its layouts needs a second request, and leaves readers of 0.4.0 wrong. Sending all short records would list a whole table for each ADD COLUMN.

**Cost.** DROP COLUMN now lists each row as inserted. Before, it listed nearly each as updated, with twice the bytes.

**Tests.** `feed/dropped_and_added_column_hides_rows`, the unit test of `definition.rs`, and the generated schemas of `crates/cli/tests/end_to_end/feed/schemas.rs`.
