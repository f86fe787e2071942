# K314: the servers refuse a view or trigger over `fts5vocab`

Status: fixed

Suspected by a model tester of SQL, and reproduced by the fixer of the connectors. A write that read `fts5vocab`, `fts4aux`, `fts3tokenize` or a `pragma_` table through a view or trigger ran on the device. When the server ran it, it failed with "unsafe use of virtual table".

**Cause.** Only the sandbox has `trusted_schema` off, and SQLite does not mark those modules as innocuous.

**Fix.** A patch marks them, except `pragma_optimize`, which writes. `trusted_schema` stays off, so the servers still refuse that table and diagnostic functions such as `rtreecheck` in a view or trigger.

**Cost.** None known.

**Tests.** `untrusted_schema_can_read_virtual_tables_that_change_nothing` in `lazypage-script`.
