# K13: full-text tables without content lose updates

Status: fixed by key lists ([row-identity.md](../decisions/row-identity.md)). "Commits without a list" proves that the rest is no wrong answer

## Restores and renames

Key lists left two cases in which the servers knew of another row, and still let values decide.

| Case | Cause | Fix |
| --- | --- | --- |
| A restore to a snapshot before the view brought back the row that the view's row had replaced | Only the commits after that restore counted | The commits count from the restore's target. The catalog keeps the undone periods, since one restore can undo another |
| Another table took over the name | It counted as a rebuild | A row of that table is replaced, unless a commit after the view has copied it |

The model test now requires `Replaced` for every other row, and not only "not `Kept`". Such a row is dated to the restore or the rename.
With the LSN of its insert, the write of `mine` would cross that commit again and conflict forever.
A rename by the device's own write is part of its view, so values decide after it.

A copy was an insert and a rewrite with the same LSN. A later REPLACE hid that, and an expired list matched both, so copies now have their own index entries.
The first version also counted a rebuild that a restore had undone. `generated_row_identity` found both false conflicts, in 2 of 80 histories.
The model then showed that a restore leaves table ids with the wrong tables, so an id that returns to its name across a restore proves nothing.

**Cost.** The index has only the last insert of each rowid. So a restore to any snapshot but the view does not undo a replacement.
A rebuild in several commits causes a conflict if its copy precedes the view, or is not proven. `mine` applies those writes.

**Tests.** `rowids/k13_equal_row_after_restore_or_swap`, `another_row_is_replaced_unless_a_commit_is_unlisted`.

## Commits without a list

Raw pages, an imported file, and a schema change through the extension give the servers only bytes. The whole row is compared after them.

*Claim.* If that comparison passes, the commit is no wrong answer.

1. The row at the head has the table name, the rowid and every value that the device saw. The write's other expectations hold too.
2. So a device that had synced just before the commit would have shown the same row. Its run of the same SQL would have returned the same rows and made
   the same changes. The history equals that serial one. No value is overwritten that the device did not show (P8), and the commit is its local run (P9).
3. "Another row" is therefore a fact only about how the bytes were made, and they do not contain it. A writer that leaves the row alone and one that
   deletes it and inserts an equal one can send identical pages. With two commits, so can a writer that takes the row out and puts it back, as in an undo
   or a rebuild, and one that inserts a new row. No server can tell those apart.

A writer of pages thus states each row under its rowid, as REPLACE does, and an equal row is the same row by definition. A writer that means another row says so
with `set_keys`, as the extension does for its row changes.

The extension could know more of a schema change than its pages show, but lists nothing. Steps 1 and 2 alone cover that, also for a swap of names.

The alternative was to refuse both histories. That refuses every queued UPDATE of every device after one `ALTER TABLE` through the extension.
The two checks named "raw pages" in the case above assert this limit.

## Release 0.3.0

Found by the developers, and reproduced by a model tester of the known issues. A document was overwritten under a
trigger or after `optimize`, an external-content index kept stale words, and DROP ignored new documents.

**Cause.** These tables do not store the document that a write replaces.

**Fix.** A trigger's delete compares the index's version unless an ordinary row fired it. A direct delete does so if its
rowid may have been reused. A direct write to an external-content table compares the content row. DROP compares the
shadow tables. A write that 0.2.0 recorded keeps the old rule (`Expectation::layout`).

**Cost.** Those deletes conflict with any other write to their index.

**Tests.** `rowids/k13_reused_rowid_and_contentless_index`, `writes/external_content_index_loses_update`,
`writes/contentless_update_overwrites_reinserted_document`,
`writes/drop_of_contentless_table_ignores_new_documents`.

**Equal rows.** A write reached a new row that had the reused rowid and equal values. A `strict` commit now lists the
rowids that SQLite's own rule assigned. Those had no row, so a `checked` write from an earlier snapshot that changes or
references one conflicts, whatever the values. A row that the application stores under an explicit id, as with REPLACE,
is still compared by value. The cost is two bytes for each table of a commit, and a range if it assigns rowids. Tests:
`rowids/equal_child_of_replaced_parent_is_changed`, `rowids/equal_row_with_reassigned_rowid`,
`reassigned_rowid_conflicts_although_its_row_is_equal`.

A model tester of this fix found that a conflict omitted the assignments, so a resolution took the row for the same
(`conflicts/resolution_changes_reassigned_row`), and that a second reuse erased its whole range
(`rowids/second_reuse_erases_reassignments`). Both are fixed.

Behind any `strict` write of its device, a write ignored all assignments. It now ignores only those up to the LSN of the last such write
that assigns a rowid (`rowids/equal_row_behind_own_strict_write`). A conflict lists the LSN of each assignment for that.

A commit that lists no rowids erased the history. It now keeps it, and counts as a delete of every rowid that a listed commit has assigned. A write
keeps its assignments across its own VACUUM, and lists up to 8 ranges of them for a table.
The cost is one range for each table with an assignment. If the extension copies an old database over a volume, an edit of a
row whose reuse that undoes conflicts. Test: `rowids/reassignment_beside_unknown_commit`.

**Remaining.**

| Case | Proof or failed attempt |
| --- | --- |
| The extension inserts the new row (`extension/k13_equal_row_of_extension`) | No general fix: a commit of pages that deletes a row and inserts an equal one has the pages of a commit that left it alone. Refusing every possible reuse would refuse each queued UPDATE after any such commit. Making the extension list its rowids was not attempted. |
| A commit that lists no rowids deletes a row whose rowid no listed commit has assigned | A first version listed every assignment after such a commit. It passed its cases, and was withdrawn by reasoning alone: a write with an older supplied id would conflict on any appended row. |
| Over 128 later reassignments (`rowids/k13_more_reassignments_than_the_history_keeps`), or over 8 ranges in a commit | An attempt merged the closest old ranges instead of dropping one. That case passed, but after 136 reassignments an edit of a row that nobody had touched was refused. An exact answer needs a bit for each rowid, so no bounded history has it. |
| The table is sequential (`rowids/k13_equal_row_of_sequential_table`) | An attempt listed its numbers as assignments, and let a write ignore those up to its device's last such commit. That case passed, but a single online device's edit of its own new row conflicted (K411), so it was reverted. Taking that bound when the write's view opens was not attempted. |
| The new row has an explicit id | An attempt took every listed reuse for a reassignment. It refused an edit after a REPLACE that saved the same row, and the edit of an untouched row too. |
| An earlier release queued the write | Not examined, and no case shows it. |
| The assignment precedes the LSN of the device's own `strict` insert, which its snapshot lacks | An attempt ignored a queued `strict` insert if the write did not require it. It had no effect: the edit is blocked with the stale insert, and keeps its bound when that is retried. Changing the bound at the retry was not attempted. |
