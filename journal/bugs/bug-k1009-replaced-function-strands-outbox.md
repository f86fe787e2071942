# K1009: a replaced function refuses every resolution of the extension's outbox

Status: fixed. No release had it.

**Found by** an independent test of the fix of K1023.

**How it showed.** With a replaced `lower`, one offline COMMIT on a table whose CHECK calls it made `mine`, a retry and a force fail for all writes.

**Cause.** The check of the outbox refused every call of such a function. A COMMIT refuses only those in indexes and generated columns.

**Fix.** That check covers only collations. So it misses an index on a replaced function that another device has added since the COMMIT, which remains in K1023.

**Test.** `extension/k1009_replaced_function_strands_outbox`.
