# K581: the feed pairs a NULL key's rowid with an equal primary key

Status: fixed

**Found by** an independent test of the connectors, in every run.

**Effect.** `UPDATE t SET id = rowid WHERE id IS NULL` was listed as one update with a key that no old row has. A copy kept the old row too.

**Cause.** `pair_records` encoded only the values of a key.

**Fix.** The identity of a row says whether it is a rowid. It needs no column names, since a table whose key changes no longer continues (K574).

**Tests.** `feed/null_key_is_paired_with_equal_rowid`, and the generated schemas of `crates/cli/tests/end_to_end/feed/schemas.rs`.
