# K295: unchecked reads

Status: open

Found by a model tester of the clients. An offline COMMIT does not check `lazypage_query`, or covering-index reads under your own trace callback.


- Promise: P8.1, docs/sqlite-extension.md. lazypage_query inside BEGIN needs no trace callback to show it.
- Cause: row_changes/schema.rs fills accessed_table_names only from table root pages in read_pages: index roots are not mapped to tbl_name, and lazypage_query reads through the replica, so none of its pages is in read_pages.

Its test, and any candidate fix, are in the patches of `unmerged/`.
