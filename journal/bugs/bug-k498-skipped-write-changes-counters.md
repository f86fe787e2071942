# K498: after a skipped trigger or FTS write, an offline read shows wrong change counters

Status: fixed

**Found by** an independent test of the patched SQLite.

**Symptom.** A device without the pages of an FTS table or a trigger's table stored `changes()`, `last_insert_rowid()` or `total_changes()`.
A read showed a value that no complete run stores. A `script` write committed another value, and a `checked` one was refused.

**Cause.** A skipped write to a virtual table counted as one row, also under OR IGNORE. The total lacked the changes of a skipped trigger.

**Fix.** Any skipped write makes the total unknown until the script ends. One under OR IGNORE makes the other two counters unknown too.
The function of an unknown counter fails like a missing page, so a trigger that calls it is skipped, and a statement is not run locally.

**Rejected.** Refusing all three after any skip would hide the common parent and child insert with `last_insert_rowid()` from offline reads.

**Cost.** Such a write is not visible offline.

**Tests.** `reads/skipped_write_changes_counters`, and `counter_after_a_skipped_write_is_exact_or_not_resident`.
