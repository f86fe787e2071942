# Leads that have no case

Model testers and fixers reported these while they checked K290 and later bugs. None has been minimized or fixed.

| Area | Observation |
| --- | --- |
| Outbox | `void_rows` kept 1,024 names. Reproduced; it now keeps 65,536 ([row-identity.md](../decisions/row-identity.md)). |
| Offline SQL | Row writes without their pages made every table unreadable in 4 of 490 random runs. A `strict` VACUUM fails with "VACUUM is allowed only in strict mode". |
| Pins | By reading: two concurrent traces can end out of order, which leaves a new pin's pages unprotected until the next sync. |
| Resolution | `mine` repeats without end after `get_or_create` on two devices, and for a `strict` child whose composite key has its parent's new rowid (K397). |
| Resolution | A supplied total committed while a trigger's copy of it stayed: reproduced and fixed ([row-identity.md](../decisions/row-identity.md)). A force is refused if a child's rowid is taken (K299). |
| Extension | An offline autocommit write does not check what an open cursor has read. A LIMIT with a REAL parameter and no ORDER BY misses reordered rows. |
| Extension | A progress handler of the application with interval 1 can make COMMIT report `interrupted` after it has committed. `theirs` does not renumber a taken rowid. |
| Extension | By reading: a query of a WITHOUT ROWID table that only a trigger changed may be compared on the base alone. |
| Clients | The browser takes `basedOn: undefined` as no token. `sync_and_query` drops `was_reset` if its query fails. `lazypage sql --mode script` prints no rows for RETURNING inside BEGIN. |
| Transport | By reading: hedging continues past a slow `Undecided` reply until the call's timeout. |
| Servers | Simulation `operations`, seed 1043 near `141ec600`: leadership alternates without end. It did not recur on two later commits. |
| Servers | A forced survivor's machine dies just after all nodes are ready. The shard then stays in `initialization`, although two stores run (4 of 4). |
| Tools | `import` and `gc` with `--timeout=5s` still run after 60 s of S3 errors. |
| Pins | A pin is unreadable after an offline UPDATE of a WITHOUT ROWID row with a 3,000-byte key. |
| Extension | By reading: K404 may remain if the temporary table is created after the assignment, or a temporary trigger assigns the value. |
