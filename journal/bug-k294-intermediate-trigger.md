# K294: intermediate trigger

Status: open

Found by a model tester of the clients. An offline COMMIT of the extension ignores the triggers of an UPDATE whose row it also inserts or deletes.


- Promise: P8.1, C33, docs/sqlite-extension.md (reads in a trigger; a trigger created meanwhile). An old rate is invoiced, or a new trigger is skipped, through the manual's automatic recovery.
- Cause: row_changes/script.rs build_script derives change_kinds from net deltas, not from events and statements; both add_trigger_reads and build_trigger_guard use it. Second cause (last check): reads.rs add_trigger assumes that a trigger's UPDATE by a unique key has matched a row.

Its test, and any candidate fix, are in the patches of `unmerged/`.
