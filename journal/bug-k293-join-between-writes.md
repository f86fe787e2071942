# K293: join between writes

Status: open

Found by a model tester of the clients. An offline COMMIT of the extension does not check a join between two writes of one of its tables.


- Promise: P8.1; docs/sqlite-extension.md lists a query if its result has changed. A billing loop commits an old rate through the manual's automatic recovery. journal/bug-k12 mentions the limit; neither the manual nor the README does.
- Cause: row_changes/reads.rs add_query compares such a query only in the base and the final state, and in updated rows. Rows of a joined, unwritten table that only the intermediate state reaches are in none. Suggested: if follows_write && precedes_write and it names several tables (or has a self-join or subquery), use scan_named_tables.

Its test, and any candidate fix, are in the patches of `unmerged/`.
