# K553: a JavaScript migration never commits on a busy volume

Status: fixed, except on `LazypageDialect`

An independent test found it: with another commit every 25 ms, 0 of 15 attempts committed, for both Drizzle and Kysely.

**Cause.** A large migration needs `strict` mode, and JavaScript took no reservation for it.

**Fix.** The script of Drizzle's migrator runs with `retry`, which is safe with the guard of K545. Kysely's migration lock is now a transaction with `reserve`,
which `TransactionRunner` accepts. With an `admin` token, a thread renews that reservation.

**Rejected.** A public `reserve` option would leave existing programs failing.

**Cost.** Each run of Kysely's `Migrator` with a pending migration (K760) syncs and delays other writers. In a browser, no thread renews the reservation of 10 s.

**Remains.** A migration that outlasts its reservation starts again only on an instance of `kysely`. A dialect receives single statements, and has no access to the `Migrator`'s callback.
Repeating its logged statements was rejected: new rows would get other rowids, while later statements hold the earlier ones as parameters. `browser/k553_dialect_migration_conflicts` fails.

**Test.** `browser/javascript_migration_never_commits_on_busy_volume`.
