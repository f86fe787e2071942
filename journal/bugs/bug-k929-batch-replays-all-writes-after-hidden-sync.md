# K929: a batch takes quadratic time after a hidden sync

Status: fixed

**Found by** an independent test of the fix of K767, which caused it. No release has it.

**How it showed.** A device with a partial cache read once, and then alternated `script` and `checked` writes. Each `checked` write replayed all writes since the read.

**Cause.** The first run of a check fetches nothing, and left a partial seen view in the cache. The second run needs a complete one, and so started from the snapshot.

**Fix.** A partial seen view keeps the last complete one, from which the second run continues.

**Rejected.** Fetching in the first run would make a resident write depend on the network.

**Tests.** `writes/k929_batch_replays_all_writes_after_hidden_sync`.
