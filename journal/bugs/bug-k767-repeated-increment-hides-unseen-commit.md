# K767: an ORM's automatic second run lets the next write overwrite an unseen commit

Status: open after a further write to the second run's table. The first sequence is fixed

**Found by** an independent test of the fix of K548.

**How it showed.** A program reads a job as `open`. Another device cancels it and increments a counter. The program increments that counter, and sets the job to `done`.
That overwrote `cancelled` without an error. Without its increment, it got `Conflict`. Release 0.4.0 overwrites in both cases.

**Promise.** P8: the caller has named neither `retry` nor a sync.

**Cause.** Three syncs could follow the increment: with the hidden refusal of its first attempt, with the reply to its second run, and in `finishWrites`.
Later `checked` writes were compared with that snapshot. In `strict` mode, the hidden `StaleSnapshot` and the second run each counted as seen by the application.

The bug was wider than its case. JavaScript gives each write an id, and a supplied id may have been committed by another run. So every write was followed by a sync,
also one that committed at once.

**Fix.** The driver sends each single write with `keeps_snapshot`. Neither its commit, its refusal nor its second run then causes a sync, and in `strict` mode none counts as seen.
The next read syncs first, so it shows what it did before. If the driver throws a conflict, it reads once, so that the application can repeat its write.

**Remainder.** An independent test added one write to the second run's table. That write lacks pages and syncs, so the next one still overwrites.
The fix has also caused K815 and K816, since the device cannot replay a second run.

**Proposed fix.** Show reads the new snapshot, and check each later write against the rows that other devices have changed since the last read.
Keeping the earlier snapshot is not enough, since the second run may be impossible there.

**The same mistake.** Python's connections and ORMs, the extension, the mobile bindings and the command line run a write again only if the caller names that.
The callback of a JavaScript transaction reads the new snapshot itself. A migrator's sync precedes the application's reads.

**Rejected.**

- Refusing the first other write after a second run. An increment and an unrelated UPDATE would conflict on every busy volume.
- Basing that write on the driver's recent reads. A server's other requests would cause false conflicts, and each read would need a token.
- Treating the driver's id as new, so that no sync is needed at all. It was built. Reads then missed other devices' commits, which a scenario asserts, and a migrator's
  read failed with `no such table` after its `CREATE TABLE IF NOT EXISTS` had lost a race.

Two attempts changed nothing in the case. The first missed `finishWrites`, and the second the sync of a supplied id.

**Cost.** The first read after an ORM's single write takes a round trip for its sync, which came with the write's reply before. Receiving that sync at once, and moving
only at the read, would save it. An UPDATE of a value that only the RETURNING rows of a second run
have shown gets `Conflict`. The other hidden syncs of K500 remain: those of every 17th write, of a write that lacks pages, of a transaction, and of `replica.execute`.

**Tests.** `browser/k767_repeated_increment_hides_unseen_commit`, whose second sequence fails, and the scenario `second-runs` in `bindings/node/tests/orm-scenarios.js`.
