# K373: an offline COMMIT that moves a UNIQUE value to another row cannot be queued

Status: partly fixed. An exchange still fails, with an error and no effect, if a foreign key refers to the column. A cascade could copy a temporary parent key, so it gets none.

Found by a model tester of the extension's fixes. Swapping two codes failed with "UNIQUE constraint failed". So did shifting positions in a list, which exchanges nothing.

**Cause.** The derived script had one UPDATE per row, in the order of the keys, and SQLite checks the constraint after each.

**Fix.** After that error, the UPDATEs take the order of the transaction. If that fails too, each released value is first replaced by NULL, or by
a large integer in a NOT NULL column. In 112 resolutions and forces of an exchange, on four schemas, no temporary value committed.
If a CHECK rejects a temporary value, those UPDATEs alone run with `ignore_check_constraints`. The final ones are checked.

**Cost.** Such a COMMIT is recorded up to four times. With temporary values, a trigger that is created meanwhile leaves only a discard.

**Tests.** `extension/offline_commit_moves_unique_values`. `extension/k373_check_rejects_temporary_value`. `extension/k373_parent_keys_cannot_be_exchanged` shows what remains.
