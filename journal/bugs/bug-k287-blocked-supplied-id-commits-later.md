# K287: a supplied id that was blocked at its submission commits when it is repeated

Status: fixed

**Found by.** The black-box checker of the promises, under faults.

**How it showed.** A write failed with `Blocked`, because another thread's write had just been refused. Its repetition committed (C9).

**Cause.** The device returned that error without storing an entry, so the servers had no record of the id.

**Fix.** A write with a supplied id is stored as being cancelled, and the servers record the refusal.
That includes one that names a void row (K324).

**Cost.** One round trip.

**Tests.** `rowids/id_blocked_by_void_rowid_commits`, and
`supplied_id_that_is_blocked_at_its_submission_is_cancelled` in `crates/replica/tests/replica/outbox.rs`.
