# K296: failed sync and query hides refusal

Status: open

Found by a model tester of the clients. If the read of `sync_and_query` fails, a later write with a refused insert's rowid can reach another row.


- Promise: P7.4, W14 (sibling of K55). committed, was_reset and failed_pins are lost too.
- Cause: bindings/python/src/replica.rs:98 and bindings/mobile/src/lib.rs sync_and_query (same code, not run) apply ? to the inner result after run_reported_sync has called list_failed_writes. Any error of the read does it; the case uses a renamed column.

Its test, and any candidate fix, are in the patches of `unmerged/`.
