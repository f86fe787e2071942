# K767: an ORM's automatic second run lets the next write overwrite an unseen commit

Status: fixed

**Found by** an independent test of the fix of K548.

**How it showed.** A program reads a job as `open`. Another device cancels it and increments a counter. The program increments that counter, and sets the job to `done`.
That overwrote `cancelled` without an error. Without its increment, it got `Conflict`. Release 0.4.0 overwrites in both cases.

**Promise.** P8: the caller has named neither `retry` nor a sync.

**Cause.** A `checked` write was recorded on whatever snapshot the replica had. Syncs that the application has not requested move that: with a refusal, with the reply to a second run
or to a supplied id, in `finishWrites`, at every 17th write, and for a write that lacks pages. In `strict` mode, the hidden `StaleSnapshot` and the second run each counted as seen.

**Fix.** Syncs move the replica freely. At the first move over another device's commit, the device keeps the snapshot of the last read, with its lease and pages, and the scripts of
its own commits from then on (`crates/replica/src/device/seen_snapshot.rs`). A read, a requested sync or a reported conflict releases them. Until then, a `checked` write that can
update or delete rows is recorded a second time, on that snapshot with the own writes replayed (`crates/client/src/sql/seen_view.rs`). Other digests are a `Conflict`.
A write that cannot run on the current view takes its expectations from the earlier one.

An own write that fails on the earlier snapshot, such as the child of an unseen parent, is replayed without foreign keys and CHECK constraints, and with OR REPLACE.
So its rows count as seen. The ORM driver's option `hides_retry` only keeps its hidden refusal and `retry` from counting as a sync.

**Failed attempts.**

- Omitting the syncs of an ORM's writes, with an option `keeps_snapshot`. Two versions missed a sync each. The third passed the first sequence, but a further write to the
  second run's table lacked pages and synced. It also caused K815 and K816, and cost the next read a round trip.
- Treating the driver's id as new, so that no sync is needed at all. Reads then missed other devices' commits, and a migrator's read failed with `no such table`.

**Rejected.**

- Refusing the first other write after a second run. An increment and an unrelated UPDATE would conflict on every busy volume.
- Basing that write on the driver's recent reads. A server's other requests would cause false conflicts, and each read would need a token.
- Sending every write with its recording of the earlier snapshot. The servers would have to know which later rows are the device's own.
- Refusing an offline write whose pages the earlier snapshot lacks. The application has usually not read those rows, and a write without pages is ordinary use.
- Refusing a write once 10,000 commits are kept. A batch that reads once would always fail there.

**Cost.** Nothing for a device that has not read, or that reads between its writes. Otherwise an UPDATE or DELETE runs up to three times on the device, and may fetch pages of the
earlier snapshot. The device keeps one more lease, and up to 32 MiB of scripts. If that lease has expired and a page is missing, the write gets `Conflict` once.
An UPDATE of a value that only the RETURNING rows of a second run have shown gets `Conflict`.

**Limits.** They are listed under K500 and K933.

**Tests.** `browser/k767_repeated_increment_hides_unseen_commit`, the scenario `second-runs` in `bindings/node/tests/orm-scenarios.js`, and
`checked_write_conflicts_exactly_if_it_overwrites_an_unseen_value`, which generates reads, second runs, own inserts and commits of another device.
