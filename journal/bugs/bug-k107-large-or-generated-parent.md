# K107: a replaced parent is missed if it is large, or its key generated

Status: fixed

Found by a model tester of `checked` and `script` writes. A note committed under another customer's job.

**Cause.** The digest covered only the leaf page, and the hook cannot read a generated column.

**Fix.** Parents are compared by all their values (K62). A generated key is read from its row after the statement.

**Cost.** A device leaves a parent above 16 KiB to the server. One above 8 MiB conflicts with any possible reuse.

**Tests.** `rowids/large_parent_replacement_is_missed`, `rowids/generated_foreign_key_names_replaced_parent`.
