# K927: a token of another table lets an edit change another device's row

Status: fixed

**Found by** an independent test of the fix of K685, which caused it. No release has it.

**How it showed.** A device read `bin` with a subquery on `part`, whose row it had queued. That insert was refused. Its edit with that token then changed the other device's part.

**Cause.** Result columns were matched by name, so `bin.name` counted as proof that the device had read another `part.name`.

**Fix.** The fix of K685 is undone, since that bug is only a refusal.

**Rejected.** Accepting only queries of one table: an expression with the alias of a column would pass too.

**Tests.** `outbox/k927_token_of_other_table_edits_foreign_row`.
