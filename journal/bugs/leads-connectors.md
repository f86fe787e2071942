# Leads on connectors and conflicts

Model testers and code reviews noted these without a script. Each one that could mean lost data or a wrong answer was run
again, or traced to a fix. The names are those of cases.

## Reproduced and fixed

| Symptom | Cause | Fix and cost | Case |
| --- | --- | --- | --- |
| A queued CREATE TRIGGER, VIEW or INDEX committed after a column that it names was renamed or dropped. | SQLite does not resolve the names of a trigger or view, and takes an unknown quoted name in an index for a string. Only the new definition was compared. | The digest includes each table and view that the definition names, and their columns whose names occur in it. An added column with such a name conflicts too. A model tester found that the first fix missed renamed tables, and took any word for a table: `queued_definition_names_renamed_table`. The foreign keys of CREATE TABLE IF NOT EXISTS were not compared until 0.4.0 ([row-identity.md](../decisions/row-identity.md)). Recordings of 0.2.0 keep their rules. | `queued_definition_names_renamed_column` |
| An offline listing omitted a read row on a missing page, without any sign. | A rebase that missed a page kept only its assigned rows. | A `read` row without a key stands for the rest. An error would have hidden the rows that are known. | `offline_listing_omits_rows_of_missing_pages` |
| After `theirs` discarded a write, a later `script` edit of the same value through a view committed. | It was left to its expectations, and such a write has none. | It is cancelled, and gets a conflict of its own. | `keep_theirs_commits_script_edit_of_view` |
| A REPLACE of a NOCASE key in another case was listed as a conflict. `theirs` dropped it, and `mine` failed. | The row that the write itself replaces counted as another device's, and its pinned DELETE matched the new row. | Both places allow for the collation. | `replace_of_key_in_other_case_is_listed` |
| With Django's query log, the error of a queued write had no `transaction_id`. | The log quotes parameters with a query on the volume, whose error replaced the first. | It quotes them in an in-memory database. | `django_debug_query_hides_queued_write` |
| `outbox resolve --keep theirs` exited with 0 although `theirs` had changed. | It compared with the replica's old snapshot, and the servers check no omitted value. | Such a resolution syncs first: one more round trip. | `resolve_command_keeps_theirs_that_has_changed` |
| An `unknown` COMMIT of the extension with a taken rowid could never be forced. | The first force removed its recording, and renumbering required one. | A second force renumbers it. | `upgrade_keeps_unknown_commits` |
| After a refused first write on a volume that another device made UTF-16, every query failed. | A pooled connection kept its encoding. | A connection of an empty volume is not reused once that has pages. | `refused_first_write_fixes_text_encoding` |
| One copy of a replica kept theirs, which left nothing of the write, and another kept mine. Mine committed in either order, and neither copy was told (W22). | Such a resolution sent nothing. | It cancels the id that every resolution of the write has. A later resolution is refused, and an earlier one makes it `unknown`. | `empty_resolution_does_not_exclude_another` |
| `mine` never made progress if the COMMIT had inserted two rows and deleted the first. | See K228. | See K228. | `test_commit_reads.py` |
| better-sqlite3's bound flag 1 was refused. | It arrives as the REAL `1.0`. | That text is accepted. | `better_sqlite3.js` |

## Not reproduced
- The exit of a forked child of an extension process: all four writes committed.
- A delete against a delete or a REPLACE, with both resolutions, with and without a rowid: all eight results were right.

## Covered elsewhere or left alone
Only the last one was run again.

- The shared `offline` parameter, RELEASE (K200), a renumbering that ignores the resolution (K251), `mine` equal to `base`
  (K231), attached pragmas (K69), blob writes (K208), token expiry (`commit_refused_for_its_token_is_applied_later`), `close`
  during a call (K172), a crash within a resolution (K61), and overridden functions in a view
  (`read_check_ignores_overridden_builtin`).
- Errors and delays without a loss: UNIQUE values that an offline COMMIT exchanges, the kind `Blocked` behind another thread's
  write, and a wait for the writer lock that `setOffline` does not end.
- Django's `update()` returns -1 within a `script` transaction, where the manual says that it has no row count.
- A table that the device has just created online is not resident offline. This repeats, with a clear `NotResident`.
