# K997: a script that replaces rows by equal ones lists no keys

Status: fixed

**Found by** an independent test of the core, in generated histories. Release 0.4.0 has it.

**How it showed.** A nightly job emptied a checklist and filled it again with the same bytes. An edit that was queued before it completed an item of the new list.

**Cause.** A script that changes no page gets the outcome `Unchanged`, and only a commit has a key list.

**Fix.** If such a script has deleted rows, it commits page 0 unchanged, with its key list.

**Test.** `rowids/replacement_without_changed_page_is_unlisted`.
