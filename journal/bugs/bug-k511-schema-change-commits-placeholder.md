# K511: an online COMMIT with a schema or header change stores a placeholder

Status: fixed

**Found by** an independent test of the device's core.

**Symptom.** A transaction of the extension inserted a child with the placeholder of a queued ticket, and created an index. The child
committed with the negative number.

**Cause.** Only the derived records of a COMMIT were checked. None are derived after a change of the schema or the header, or above 64 MiB.

**Fix.** `placeholders.rs` then decodes the cells of all written pages. It refuses a placeholder that the pages which the connection has read
in the base do not have. So an index or a rebuild can still copy a stored number of that range.

**Cost.** Such a COMMIT decodes its pages once, and only in a volume with `lazypage_sequential_table`. That time was not measured.

**Tests.** `extension/schema_change_commits_placeholder`, and `test_placeholders.py`.
