# K522: a child of a composite or UNIQUE key commits under another device's row

Status: fixed

**Found by** an independent test of refused writes and their resolution, on release 0.4.0.

**How it showed.** Both devices inserted visit V2. The tablet's visit was refused, and its reading committed under the office's visit.

**Cause.** Only a primary key of one column, or a referenced column, counted as a key.

**Fix.** A change writes one value of each unique key that it creates. A child stores all values of that key, so it uses this one. After a refusal, a new write names a composite key only if it states two of its values. A write that stores the same value in the same column does not depend on it.

**Rejected.** One key for all values of a constraint: each stored row would need a key for every subset of its columns. Matching by column name misses `visit_number`. Without the exemption, `concurrent_inserts_have_the_errors_of_sequential_ones` got `Blocked` for a duplicate in 6 of 6 runs.

**Cost.** One key for each unique value, and three for a composite one. A queued write that stores an equal value elsewhere is blocked with the refused one. Keys that consist only of foreign keys or expressions are not covered.

**Test.** `outbox/dependent_of_unique_or_composite_key_commits`, `outbox/generated_dependencies`.
