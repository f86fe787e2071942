# K761: with `disableTransactions`, a failure rolls back Kysely's earlier migrations

Status: fixed

**Found by** an independent test of the fix of K554. It is a regression against release 0.4.0.

**How it shows.** The first migration succeeds. The second violates a deferred foreign key or an `OR ROLLBACK` constraint, or takes 4 s with a `write` token beside one conflicting
commit. The first is then not recorded, and `results` is missing. `OR ROLLBACK` is reported as "no transaction is open on this connection". Release 0.4.0 keeps the first
migration, and commits the slow one. A migration that writes through the application's own `Kysely` instance got `Conflict` after 15 s, where 0.4.0 succeeded in 56 ms.

**Promise.** OR4, and `docs/reference/orms.md`: "A failure then keeps the earlier statements, as in SQLite."

**Cause.** The lock opens one transaction for all migrations, which commits only when the lock is released. An error of that commit replaces the `Migrator`'s result.

**Fix.** The transaction commits with the statement that records a migration. The next one checks the executed migrations under a new reservation.
After a conflict, the `Migrator` starts again with the first unrecorded migration. A failed statement's error is kept.

**Rejected.** A commit after each statement would end the pragmas of K554, and let two instances run one migration.

**Cost.** Each migration takes a reservation. A failure that ends the transaction also rolls back the earlier statements of its own migration.
A migration that writes both through its own connection and through the application's instance is still preempted.

**Test.** `browser/k761_disabled_transactions_roll_back_migrations`.
