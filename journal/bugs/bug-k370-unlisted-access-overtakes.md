# K370: a write with an access that SQLite does not report overtakes a background write

Status: fixed

Found by a model tester of the core, at `17675a11`. A `rebuild` of an external-content full-text table committed before a background insert into its content table,
so MATCH never found the document (P7.4). So did a read of a view with `FROM a, b USING (c)`, and an assignment of an input of a unique generated column.

**Cause.** `collect_accesses` adds what the authorizer omits, and had three gaps. It exempted a written full-text table, searched only views with the word JOIN, and
searched a table's definition only if that had UNIQUE or CHECK.

**Fix.** A write of an external-content table reads all of its content table, or any rows if that is a view. Views and triggers are searched for USING and NATURAL
themselves. All columns that a table's definition names twice share one part, whatever the constraint.

**Cost.** Such writes wait for the background write.

**Test.** `outbox/unlisted_access_overtakes_background_write`, all 8 checks of which fail without the fix.
