# K557: a connection reads another connection's write, which is then refused

Status: fixed

**Found by** an independent test of the server-side connectors, on release 0.4.0.

**How it showed.** Two threads shared one SQLAlchemy engine. The reader got 61 of 303 values whose commit was refused.

**Cause.** The connections of a process share one replica, whose views include every queued write, also one whose `commit` awaits its outcome.

**Fix.** A connection's view ends before the first write whose outcome a call awaits. It waits for that outcome only if an accepted write follows. A write transaction waits for those outcomes while it holds the writer lock, so that later writes cannot starve it. The data version of a connection changes when such a write is decided. Otherwise a `strict` write would skip the check of reads that lacked it.

**Rejected.** Waiting in every read adds a round trip to reads beside a writer. Letting write transactions build on the write in flight leaks it through their reads, row counts and constraint errors.

**Cost.** The write transactions of connections that share a replica no longer overlap: at most one commits in each round trip. Background writes, and reads through the `Replica` itself, are not isolated.

**Test.** `python/connection_reads_refused_write_of_another`.
