# Simulating the operator's procedures

The simulation missed the servers' bugs because it had no storage ownership, ran no procedure of the operator, and restarted
all nodes before its final check. The `operations` workload adds ownership, returning markers, a force, a rebuild and purges.
Every workload now checks availability before that restart. A halted seed ends with a rebuild, which verifies each object.

| Fix removed | Failing seeds of 24 |
| --- | --- |
| A sole voter ignores its marker (K45) | 1 |
| A purge rewrites no shared object (K94) | 4 |
| Only the last 8 start ids are kept (K125) | 10 |
| No sweep after a failed checkpoint (K130) | 24 |
| A replica does not retry a failed load; only the check before the restart sees it | 1 |

Its first 600 seeds found K282.

Two extensions are cases. `upgrade/random_outboxes_keep_refusals_across_upgrade` compares 60 outboxes with their outcomes
under 0.1.0; release 0.2.0 fails 6. `storage/slow_local_read_delays_no_other_write` runs
`write_commits_while_another_waits_for_an_object_read` on the default path, which that test avoids by hiding the store's files.

**Not built.** The simulation draws no duplicate process, wrong setting or minimum version, and has no
stores. A case with growing statements and all pragmas passed on 0.2.0 too, so it was not kept.
