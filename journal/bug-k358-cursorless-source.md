# K358: a shown key moves if its source has no table cursor

Status: open. No attempt was made

Found by a model tester of the fixes of K322 and K335. Another device changes what a queued `script` write selects, and a later UPDATE by a shown key
commits on another row. The sources are `FROM (VALUES ...)`, a UNION ALL without FROM, and an INSTEAD OF UPDATE or DELETE trigger. INSERT ... SELECT into
FTS5, the rowids of CREATE TABLE AS, and a key that is copied into a foreign key column fail too.

**Cause,** by reading. `insert_source.c` identifies a row by the cursors of its loops, and these sources have none.

**Possible fix.** Set `lacks_keys` for a coroutine with several yields, for INSTEAD OF frames, and for a virtual table that a SELECT fills.

**Test.** `known/k358_shown_key_of_cursorless_source_moves`.
