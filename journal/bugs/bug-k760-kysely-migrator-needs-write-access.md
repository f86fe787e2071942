# K760: Kysely's `Migrator` fails with a `read` token or without a network, although nothing is pending

Status: fixed

**Found by** an independent test of the fix of K553. It is a regression against release 0.4.0.

**How it shows.** An application runs the `Migrator` at each start. With a `read` token it gets `PermissionDenied`. With unreachable servers, on a replica that is not set offline, it
gets `Unavailable` after the timeout. The replica has all pages and every migration. Release 0.4.0 returns no results and no error in both cases.

**Promise.** OR4 and B5. A device that starts on a bad network could read its data in 0.4.0, and now stops at its migration step.

**Cause.** `beginTransaction` in `js/integrations/kysely.js` passes `reserve` for every run, so the runner syncs and asks for a reservation before the first read.

**Fix.** On `kysely()`, the first run reads the executed migrations from the replica's snapshot. The next statement takes the reservation, and reads them again.
If they differ, the `Migrator` starts again (K774). Any instance continues without a reservation after `PermissionDenied`, or if a sync fails too.

**Rejected.** The second measure alone delays each start without a network by two timeouts. That remains for `LazypageDialect`, which cannot start again.

**Cost.** On a replica that is behind, `up` runs until its first statement. A replica sees that another instance has reverted a migration only after a sync.

**Test.** `browser/k760_kysely_migrator_needs_write_access`.
