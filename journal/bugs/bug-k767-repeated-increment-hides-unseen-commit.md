# K767: an ORM's automatic second run lets the next write overwrite an unseen commit

Status: open

**Found by** an independent test of the fix of K548.

**How it shows.** A program reads a job as `open`. Another device cancels it and increments a counter. The program increments that counter, and sets the job to `done`.
That overwrites `cancelled` without an error. Without its increment, it gets `Conflict`. Release 0.4.0 overwrites in both cases.

**Promise.** P8: the caller has named neither `retry` nor a sync. The manual's "the value that the replica shows" holds only because the driver has moved the replica itself.

**Cause.** `runOnLatestSnapshot` in `js/integrations/statements.js` uses `retry`, whose reply moves the replica. Later `checked` writes compare with that snapshot.
It is the mistake of K500, whose check exempts `checked` writes.

**Proposed fix.** Keep the replica's snapshot after the driver's second run, as after a `checked` commit. Or check the first unrepeatable write after such a move against the
snapshot of the application's last read. Otherwise state in the manual that only an edit or a transaction protects a read.

**Case.** `browser/k767_repeated_increment_hides_unseen_commit`.
