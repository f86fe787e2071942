# K512: a write queued without the schema ignores a replaced built-in function

Status: fixed

**Found by** an independent test of the device's core.

**Symptom.** The application replaced `lower`, which an index used. A `script` write was queued before the schema's pages were resident.
The server ran it with the built-in function, and a lookup by the index missed the row.

**Cause.** The check reported no use of a replaced name if it could not read the schema.

**Fix.** If the handle replaces any built-in function or collation, a write without a readable schema fails with that read's error.

**Cost.** Such a handle must have read the schema once before it writes offline. Each of its writes opens one more local read transaction.

**Test.** `writes/write_without_schema_ignores_overridden_builtin`.
