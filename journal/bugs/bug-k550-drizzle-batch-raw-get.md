# K550: a raw `get` in a Drizzle batch gives one column, or throws after the commit

Status: fixed

An independent test found it.

**Cause.** The driver returns the row of a `get`, and Drizzle's proxy session took the first element of that again.

**Fix.** The driver overrides `extractRawGetValueFromBatchResult`.

**Test.** `browser/drizzle_batch_misreads_raw_get`.
