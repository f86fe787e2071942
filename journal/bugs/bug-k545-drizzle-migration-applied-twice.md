# K545: a Drizzle migration is applied twice

Status: fixed

Two independent tests of the npm package found it. Two instances used the documented recipe one after the other, and `price * 100` turned 3 into 30,000.
It happened in 11 of 18 runs online, and in 10 of 10 offline.

**Cause.** The migrator reads `__drizzle_migrations` in one call, and the recipe writes in another. Nothing based that write on that read.

**Fix.** `replica.execute` and `queue` recognize the migrator's script by the INSERT that ends each migration (`js/drizzle-migrations.js`). They add a guard
with `bind`, which fails in every mode if one of the migrations is recorded. After a `Conflict`, the call drops the recorded migrations and sends the rest.

**Rejected.**

- A `migrate` of our own leaves each copy of the recipe unsafe.
- A current read (K502) does not help instances that start together or offline.
- A read token: its successor would let a second migrator of the same replica pass.
- A unique index changes the user's schema, and cannot be created where a migration is already recorded twice.

**Cost.** One more statement in a migration. A script that was queued offline and has lost stays in the outbox as a conflict.

**Tests.** `browser/drizzle_migration_is_applied_twice`, and `bindings/node/tests/orm-writes.test.js` in all modes.
