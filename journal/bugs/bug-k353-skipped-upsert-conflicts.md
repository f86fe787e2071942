# K353: a skipped upsert conflicts with unrelated rows

Status: fixed

Found by a model tester of the fix of K351, in the recovery of an offline COMMIT.

**Cause.** An upsert without an effect compared its whole table for a CHECK, and any trigger of a child counted as part of a cascade.

**Fix.** Only the colliding rows are compared, and an INSERT trigger does not count.

**Test.** `extension/skipped_upsert_conflicts_with_other_rows`.

**Cost.** Unrelated rows are still listed if the upsert follows a write of its table, or if its key is a default, generated or an inexact parameter.
