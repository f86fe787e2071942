# K557: a connection reads another connection's write, which is then refused

Status: partly fixed

**Found by** an independent test of the server-side connectors, on release 0.4.0.

**How it showed.** Two threads shared one SQLAlchemy engine. The reader got 61 of 303 values whose commit was refused.

**Cause.** The connections of a process share one replica, whose views include every queued write, also one whose `commit` awaits its outcome.

**Fix.** A connection's view ends before the first write whose outcome a call awaits. It waits for that outcome only if an accepted write follows. A write transaction waits for those outcomes while it holds the writer lock, so that later writes cannot starve it. The data version of a connection changes when such a write is decided. Otherwise a `strict` write would skip the check of reads that lacked it.

The reads of Drizzle and Kysely use the same view, unless they go through an edit, whose tokens must include its own running save. So does a connection of the extension
while another holds the write lock.

**Rejected.** Waiting in every read adds a round trip to reads beside a writer. Letting write transactions build on the write in flight leaks it through their reads, row counts and constraint errors.

**Cost.** The write transactions of connections that share a replica no longer overlap: at most one commits in each round trip. In Node.js, an ORM's read beside a write in flight runs on a thread. Background writes, and reads through the `Replica` itself, are not isolated: a screen shows its own write at once.

**Test.** `python/connection_reads_refused_write_of_another`, `browser/k557_orm_reads_refused_write` and `extension/k557_connection_reads_awaited_commit`.

**Remains.** A read through the `Replica` or an edit shows an awaited write, and `writes/k557_replica_reads_awaited_write` is expected to fail. P9 says that a read never silently omits one of the
device's own writes, so such a read can only show the write or wait for its outcome. Waiting would block resident reads during an outage (K928). The same holds for a connection once the replica
is offline. `set_isolated` and `confirmed_only` are the ways to omit it. An edit's token states the undecided value, so a save that relies on it conflicts after the refusal.
