# K774: one of two instances fails if a Kysely migration is slow

Status: fixed, except within one replica

The search for the cause of K773 found it, with a delayed migration.

**Cause.** After a reservation had expired, both instances ran the migration, and one got `Conflict`. If it was renewed instead,
the waiting instance got `Unavailable` after its timeout.

**Fix.** `connection().execute` of `kysely()` runs the `Migrator`'s callback again after such a conflict, up to 10 times in all.
After a timeout, the waiting instance asks again if a sync succeeds.

**Rejected.** A longer reservation only moves the limit. A lock row outlives a killed instance.

**Cost.** A migration's `up` may run again.

**Remains.** `LazypageDialect` and an instance from a `with…` method have no access to the callback, and return `Conflict`. Two migrators on one replica
preempt each other after half of the timeout. Both then get `StaleSnapshot`, and apply nothing.

**Tests.** The scenario `kysely-slow-migrator`, and `bindings/node/tests/orm-writes.test.js`.
