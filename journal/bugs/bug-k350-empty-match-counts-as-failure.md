# K350: unrelated writes conflict with an offline COMMIT in which nothing failed

Status: fixed

Found by a model tester of the fix of K311. Two DELETEs of one table, the second without a match, listed a read after any insert of a child.

**Cause.** SQLite reports the same for a failed statement and for an empty match. After an earlier write of its table, both counted as a failure.
An UPDATE OR IGNORE always counted as having skipped a row.

**Fix.** A plain filter has no match if it has none in the base, and the earlier writes are deletes or have other rowids than the one that it
names. A statement that has changed as many rows as it matches has skipped none.

**Cost.** Any other empty match after an insert or update of its table still lists reads, which `mine` accepts.

**Test.** `extension/empty_match_counts_as_failure`.
