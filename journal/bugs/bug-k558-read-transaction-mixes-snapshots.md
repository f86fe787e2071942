# K558: a read-only transaction of SQLAlchemy or the DB-API mixes two snapshots

Status: fixed

**Found by.** An independent test of the connectors, at release 0.4.0.

**How it showed.** Two balances summed to 130 where every snapshot has 100, and `commit` succeeded. Another connection of the
process had synced between the two reads.

**Cause.** A connection held a view only after BEGIN, which SQLAlchemy never sends. The connections of a process share one
replica, so any of them moved the snapshot of the others.

**Fix.** Under an ORM or with `autocommit = False`, the first read opens a view, and the transaction keeps it until it ends
or its own connection calls `sync`. Each read still runs as a query of its own on that view. So it keeps early rows, read
prediction and the working set, and an error does not end the transaction.

**Rejected.** Checking the reads at a read-only `commit`: SQLAlchemy ends most such transactions with a rollback, after the
application has used the rows. Using the read transaction of BEGIN: it has no early rows, and a rollback drops its working
set. Holding a view in the DB-API's default mode too: `sqlite3` has no transaction before the first write there, programs
rely on seeing other connections' commits without a `commit` of their own, and each idle connection would keep its replica
open.

**Cost.** A connection that has read keeps its replica open, and its snapshot leased, until it commits or rolls back.
In a development build, a resident point read took 44.8 µs of CPU time with a held view and 43.9 µs without, as a transaction of its
own. In a transaction of 1,000 reads, it took 20.4 µs and 21.9 µs (medians of 7 alternating runs).

**Test.** `python/read_transaction_mixes_snapshots`, and the generated transactions of
`bindings/python/tests/test_isolation.py`.
