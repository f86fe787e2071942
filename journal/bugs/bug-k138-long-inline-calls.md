# K138: `jsonb_patch` and NEAR run for seconds on a node's threads

Status: fixed

Found by a model tester of the node's front end, and a model tester of `checked` and `script` writes. An inline run took
up to 9 s instead of 5 ms.

**Cause.** The cost of a patch is quadratic in one argument, and the loops of a full-text query reach no check.

**Fix.** The estimate is corrected. FTS5 checks the time for each row, and NEAR, queries above 64 bytes and all FTS3
queries go to a worker.

**Cost.** Those queries have no early rows. Short scripts still run in the node's process, so another unchecked loop of
SQLite would have the same effect.

**Tests.** `sandbox/json_patch_blocks_node_thread`, `sandbox/full_text_query_exceeds_cpu_limit_inline`.
