# K202: a write's own sequential row replaces its deleted parent

Status: fixed

Found by a model tester of the core. A note committed under the ticket that its own transaction inserted.

**Cause.** Only earlier commits counted as reuses.

**Fix.** A parent is also compared if this transaction assigned its rowid, or if it is missing in a volume with
sequential tables.

**Cost.** None known.

**Tests.** `rowids/own_sequential_row_replaces_deleted_parent`, `own_sequential_row_does_not_replace_a_deleted_parent`.
