# K555: Kysely's `Migrator` returns `Conflict` on a replica that is behind

Status: fixed

An independent test of the npm package found it, with the second instance of a service after a release.

**Cause.** The `Migrator` opens its transaction through `connection()`, so it has one attempt, on the replica's old snapshot.

**Fix.** That transaction syncs under a reservation first (K553). A sync alone was rejected, because instances that start together would still conflict.

**Tests.** `browser/kysely_migrator_conflicts_on_older_replica`, and the scenario `kysely-concurrent-migrators`.
