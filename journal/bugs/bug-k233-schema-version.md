# K233: `PRAGMA schema_version` differs from the snapshot

Status: closed. The runner is fixed, and the extension's remaining difference is no wrong answer (see the proof).

Found by a model tester of the core. It returned 4 where the snapshot has 2, and a write based on it conflicted.

**Cause.** The VFS adds an offset to the cookie to make SQLite reload its schema.

**Fix.** The runner's SQLite subtracts the offset when SQL reads the cookie.

**Cost.** None known.

**Tests.** `reads/schema_version_differs_from_snapshot`.

**The extension.** It runs in the application's SQLite, which returns the presented cookie. The VFS now remembers which schema
it presented under each cookie, including those of the connection's own commits, and presents the stored cookie again for the
same schema: `extension/k233_extension_schema_version_exceeds_snapshot`. If a discarded write and another device's commit gave
one cookie to two schemas, the offset is needed: `extension/k233_two_schemas_share_a_version`.

**A failed attempt.** At the trace event of the pragma, the extension ran a query to make SQLite reload the schema, and then
presented the stored cookie. The case still read 4 for 3. The likely cause is that the pragma already counts as a reader, so SQLite
keeps the lock and the header of that query.

## Proof that the rest is no wrong answer

SQLite defines `schema_version` by one use: a connection that reads the same value twice may assume that the schema is the same.
On a plain file, committed schemas form one sequence, so the stored number has that property. A replica's history can branch: a queued
schema change is visible and is then discarded, or the volume is restored. Two schemas that one connection has seen can then have one stored number.

`HeaderView::switch_content` gives a connection these properties:

1. While the stored number and the schema's digest stay the same, the value stays the same.
2. A value that the connection has seen is presented again only with the digest that it had then. Any other value is above all earlier ones.
3. The value is the stored number whenever that is above all values that the connection has seen. So it always is on a new connection, and in a history without a branch.

By 2, equal values mean equal schemas. In the known case the connection has read 3 for the discarded schema. Returning the stored 3
for the other device's schema would break that property, so that would be the wrong answer. No other result depends on the value, and
`convert_to_stored` removes the offset from each commit.

The limit is that values of different connections cannot be compared after a branch. `extension/k233_two_schemas_share_a_version` asserts these properties.
