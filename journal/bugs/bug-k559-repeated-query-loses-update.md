# K559: with `autocommit = False`, a repeated query loses an update

Status: fixed

**Found by.** An independent test of the default settings, at release 0.4.0.

**How it showed.** A connection read a stock of 10. Another connection of the process took 5. The first one repeated its
query, stored 9, and committed. `sqlite3` refuses that write.

**Cause.** The second result of a query replaced the first among the reads that the write is based on. Only the ORMs turned
that off.

**Fix.** `autocommit = False` selects the behaviour of the ORMs: both results count, and the transaction reads one snapshot
(K558).

**Rejected.** Keeping both results in every mode: the refresh of a screen would then need a `rollback()`.

**Cost.** None beyond that of K558.

**Test.** `python/repeated_query_loses_update_without_autocommit`, and
`test_own_sync_moves_the_snapshot_and_keeps_the_earlier_read`.
