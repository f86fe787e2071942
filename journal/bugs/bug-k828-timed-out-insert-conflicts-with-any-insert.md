# K828: a timed-out INSERT without a mode is refused after any other insert into its table

Status: open

**Found by** an independent test of the clients. Release 0.4.0 refuses every such write.

**How it shows.** An INSERT with a new TEXT key times out. Another device inserts another key. The sync sends the write as `checked`, and the servers refuse it for its rowid. `mine` commits it.

**Cause.** A `strict` write records the rowid that SQLite has chosen, also where another primary key hides it.

**Proposed fix.** Do not compare the rowid of such a table, unless the script or its result has shown it. The digests of queued scripts must never change, so that needs a second
digest in the recording. It was not tried.

**Case.** `python/k828_timed_out_insert_conflicts_with_any_insert` fails.
