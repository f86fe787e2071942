# K406: a partial view refuses statements that examine none of its pages

Status: fixed

Found by a model tester of the fix of K376, which caused it. A check of an attached file was interrupted, and a column named `dbstat` was refused.

**Cause.** The test for a page inspection looked for single tokens. That for `PRAGMA auto_vacuum` uses the view of the last transaction.

**Fix.** The extension compares a pragma's database with its volumes, and matches `dbstat` only where a table can be named.

**Tests.** `extension/partial_view_refuses_other_statements`. `extension/k406_inspection_guard_refuses_other_statements` shows what remains.

**Second fix.** Without a lock, the extension checks `PRAGMA auto_vacuum` against the replica's current view. The other clients take page inspections from the authorizer.
