# K283: a copied rowid is reserved again

Status: fixed by key lists: [row-identity.md](../decisions/row-identity.md). The rest of this file describes release 0.3.0

**Found by** reading `has_all_slots`, and by a model tester of the first fix. After an import, a queued edit changed another
customer's row.

**Cause.** A bulk insert reserves rowids ahead of the clock. Every volume gave its slots from 0, so a device of the copy
reserved the same rowids, which the volume took for new.

**Fix.** An imported volume's first slot derives from its id: one of 4,096 values.

**What failed.** Counting each reserved rowid below a deleted, possibly imported one as reused. The history keeps only ranges,
so plain use gave false conflicts (`conflicts/late_insert_lists_imported_row_as_deleted`).

**Tests.** `an_import_starts_at_another_rowid_slot`. `rowids/k283_copied_rowid_has_own_slot` is expected to fail.
