# K13: full-text tables without content lose updates

Status: partly fixed. An equal row with a reused rowid is still missed after a commit that lists no rowids, which has no fix, and in the cases under "Remaining"

Found by the developers, and reproduced by a model tester of the known issues. A document was overwritten under a
trigger or after `optimize`, an external-content index kept stale words, and DROP ignored new documents.

**Cause.** These tables do not store the document that a write replaces.

**Fix.** A trigger's delete compares the index's version unless an ordinary row fired it. A direct delete does so if its
rowid may have been reused. A direct write to an external-content table compares the content row. DROP compares the
shadow tables. A write that 0.2.0 recorded keeps the old rule (`Expectation::layout`).

**Cost.** Those deletes conflict with any other write to their index.

**Tests.** `known/k13_reused_rowid_and_contentless_index`, `sql/external_content_index_loses_update`,
`siblings/contentless_update_overwrites_reinserted_document`,
`siblings/drop_of_contentless_table_ignores_new_documents`.

**Equal rows.** A write reached a new row that had the reused rowid and equal values. A `strict` commit now lists the
rowids that SQLite's own rule assigned. Those had no row, so a `checked` write from an earlier snapshot that changes or
references one conflicts, whatever the values. A row that the application stores under an explicit id, as with REPLACE,
is still compared by value. The cost is two bytes for each table of a commit, and a range if it assigns rowids. Tests:
`runner/equal_child_of_replaced_parent_is_changed`, `runner/equal_row_with_reassigned_rowid`,
`reassigned_rowid_conflicts_although_its_row_is_equal`.

A model tester of this fix found that a conflict omitted the assignments, so a resolution took the row for the same
(`runner/resolution_changes_reassigned_row`), and that a second reuse erased its whole range
(`runner/second_reuse_erases_reassignments`). Both are fixed.

Behind any `strict` write of its device, a write ignored all assignments. It now ignores only those up to the LSN of the last such write
that assigns a rowid (`runner/equal_row_behind_own_strict_write`). A conflict lists the LSN of each assignment for that.

**Remaining.** That limit of P8.2 has no general fix: a commit of pages that deletes a row and inserts an equal one has
the pages of a commit that left it alone (`known/k13_equal_row_after_vacuum`). Refusing every possible reuse would refuse
each queued UPDATE after any extension commit. Only values decide, too, where the server cannot tell whether the device
saw the assignment: in a sequential table, and at an LSN that the device's own stale `strict` insert would have had or followed. The history
keeps the last 128 reassignments of a table, and the first consecutive range of each commit.
