# K686: a DELETE after the refusal of a copy removes its source

Status: open

**Found by** reading the code, while K519 was fixed.

**How it showed.** A copy of a draft is refused. After that sync, the application deletes the draft. A force of the copy then inserts no row, and succeeds.

**Cause.** A write that begins after a refusal is blocked only by the rows that it names.

**Rejected.** Blocking it until the refusal is reported would stop a server for ever from changing a table that a killed worker has copied from. Not tried: refusing a force whose INSERT stores fewer rows than its recording.

**Test.** `outbox/k686_delete_after_refused_copy`.
