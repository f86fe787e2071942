# K358: a shown key moves if its source has no table cursor

Status: fixed

Found by a model tester of the fixes of K322 and K335. Another device changes what a queued `script` write selects, and a later UPDATE by a shown key
commits on another row. The sources are `FROM (VALUES ...)`, a UNION ALL without FROM, and an INSTEAD OF UPDATE or DELETE trigger. INSERT ... SELECT into
FTS5, the rowids of CREATE TABLE AS, and a key that is copied into a foreign key column fail too.

**Cause.** `insert_source.c` identified a row by the cursors of the loops that it recognized, and any other row by its position. For a
full-text table it examined the module's own statement.

**Fix.** Each INSERT marks its input in its program, and the scan follows that. It recognizes a VALUES clause, the branch of a running coroutine, a loop over a stored table or
a coroutine, and the rowid of a table's row that fired a trigger. Any other backward jump, subroutine or firing row leaves the values as the only identity. The count of
repetitions and the rule for single rows are deleted. A full-text row has the source of its `xUpdate` call, and its hash covers the document, which a contentless table does not store.
The rowids of an R*Tree and of CREATE TABLE AS have names. The latter are small integers, so only a write with `rowid` in its SQL that accesses the table names them.

The same mistake was in a UNION ALL of two tables with equal rowids, a join under an OR of indexes, and the triggers of upserts and of WITHOUT ROWID tables.

A key in a foreign key column is left as it is. It names the parent, which committed as shown, and a write by it changes that parent's children.

**Cost.** If a row is identified by its values and the server's differ, a write that names it is refused. That now holds for the rows of a trigger on a view's UPDATE or DELETE or on a
WITHOUT ROWID table, of a buffered compound SELECT, and of an R*Tree. Each CREATE TABLE AS reads 65 rows back. If it has more, a write by one of its rowids is refused
after any other commit. The replica's state has one more kind of name, `CreatedRowids`.

**Tests.** `rowids/shown_key_of_cursorless_source_moves`, and `crates/script/tests/runner/insert_sources.rs`.
