# K108: a restored replica reuses a rowid undetected

Status: fixed

Found by a model tester of `checked` and `script` writes. An offline UPDATE changed the row that had received a deleted
row's id.

**Cause.** Reserved rowids were assumed to be new.

**Fix.** The history keeps the highest committed rowid of each slot, and treats a reserved one that is not above it like
any other insert.

**Cost.** About 11 bytes for each slot of a volume, in checkpoint version 3.

**Tests.** `rowids/restored_replica_reuses_rowid_undetected`, `reserved_rowid_is_reused_only_if_its_slot_has_passed_it`.

**Review.** A model tester of this fix found that the first commit of each slot counted as a possible reuse
(`rowids/first_insert_of_slot_counts_as_reuse`). That now happens only in a volume that an earlier release has written.
