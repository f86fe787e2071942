# K309: a VACUUM drops the reads of a DB-API transaction

Status: fixed

**Found by.** A model tester of the clients.

**How it showed.** After a read and a VACUUM, even a refused one, a write overwrote another device's value (C18).

**Cause.** VACUUM and `PRAGMA auto_vacuum` committed the implicit transaction, which had only read.

**Fix.** They run in a transaction of their own. The implicit one keeps its reads and savepoints.

**Cost.** None.

**Test.** `writes/vacuum_discards_transaction_reads`.
