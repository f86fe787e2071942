# K34: three faults of the operator's commands

Status: fixed

Found by the developers, and reproduced by a model tester of the known limits. A finished store removal could not be
repeated, because removed stores were not looked up; it now succeeds. A graceful stop failed a reserved migration,
because the reservation ended with its leader; the write now reserves again, up to three times. The snapshot of a killed
backup is deleted by a later one: at once if it runs on the same system and sees that the process has ended, and otherwise
after 7 days. Deleting every earlier snapshot was rejected, since that would break a concurrent backup. Case:
`cli/k34_operator_commands`.

**Release 0.4.0.** `lazypage backup` creates no snapshot. `cli/k34_killed_backup` checks that a killed one leaves nothing in the cluster or the target.

**Rerun of a reserved write.** By reading, each rerun had a new id, so a copy of the replica that held the stale attempt
could retry it and apply the write twice. All attempts now share one id. `cli/k34_operator_commands` runs this path,
but no test shows the double application.
