# K309: vacuum drops reads

Status: open

Found by a model tester of the clients. A VACUUM, even a refused one, drops the reads of a DB-API transaction.


- Promise: C18. A later write of the transaction overwrites another device's value. Rare input.
- Cause: crates/client/src/connection.rs: Vacuum (and, by reading, SetAutoVacuum) calls run_single_write while the implicit transaction has only read, and commit() takes self.transaction with its ReadSet.

Its test, and any candidate fix, are in the patches of `unmerged/`.
