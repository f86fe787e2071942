# K13: full-text tables without content lose updates

Status: partly fixed: an UPDATE can still change a new row that has the reused rowid and equal values in all columns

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

**Remaining.** That limit of P8.2 has no general fix: a commit of pages that deletes a row and inserts an equal one has
the pages of a commit that left it alone. Refusing every possible reuse would refuse each queued UPDATE after any
extension commit.

`runner/equal_child_of_replaced_parent_is_changed` shows this limit for a child whose parent was replaced too. Recording
the parents of every updated row would detect that case. It was not tried.
