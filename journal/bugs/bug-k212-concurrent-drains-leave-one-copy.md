# K212: concurrent store drains leave one copy

Status: fixed

Found by a model tester of the operator's tools. Two drains of three stores both succeeded, and puts were then
acknowledged with one copy.

**Cause.** The membership has no atomic check and change, and a put required as many copies as there were active stores.

**Fix.** A put needs two copies unless the cluster has one store. A drain that finds fewer than two active stores
activates its store again, and fails.

**Tests.** `storage/concurrent_store_drains_leave_one_copy`.
