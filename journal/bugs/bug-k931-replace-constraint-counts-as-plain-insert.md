# K931: an INSERT into a table with ON CONFLICT REPLACE counts as overwriting nothing

Status: fixed

**Found by** an independent test of the fix of K740 and K767.

**How it showed.** Such an INSERT replaced an unseen commit after a hidden sync. A retry or "mine" of it replaced a newer value of the same device. Release 0.4.0 has both faults.

**Cause.** `collect_accesses` looked for REPLACE only in the statement, and listed the write as `NewRows`.

**Fix.** It also looks in the table's definition.

**Limit.** A write that an earlier release has queued keeps its stored accesses.

**Tests.** `writes/k931_replace_constraint_overwrites_after_hidden_sync` and `conflicts/k931_replace_constraint_overwrites_newer_value`.
