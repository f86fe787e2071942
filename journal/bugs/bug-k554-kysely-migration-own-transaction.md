# K554: a Kysely migration that opens its own transaction cannot run

Status: fixed

An independent test found it, with the form that SQLite needs for a table rebuild.

**Cause.** By default, the `Migrator` has opened a transaction already. With `disableTransactions`, the lone `PRAGMA foreign_keys = OFF` had no connection to last on.

**Fix.** With `disableTransactions`, the migration lock opens one transaction of the replica for each migration (K761). Pragmas last for it, and the migration's own transactions are
BEGIN and COMMIT within it. That also keeps two instances from applying such a migration twice. A VACUUM commits that transaction first.

**Rejected.** With `supportsTransactionalDdl: false` the form would run by default. But the adapter is not told of a failure, so a failed migration would no longer roll back.

**Remains.** By default, Kysely still throws for the nested `transaction()`. A lone pragma outside a migration is still an error that names the remedy.

**Tests.** `browser/kysely_migration_cannot_open_transaction`, and the scenario `kysely-concurrent-migrators`.
