# K46: a machine and its replacement both vote

Status: fixed

**Found by** a model tester of replication and placement. A refused replacement, or a frozen machine that resumed, voted
on an outdated recovery, and a commit was lost.

**Cause.** A recovery bounds what earlier processes of the node have acknowledged. Nothing stopped another process from
acknowledging more afterwards.

**Fix.** Each replica draws an incarnation before its recovery, and every message carries it (`incarnation.rs`). A peer
stores the highest one before it reports, and answers a lower one with `Superseded`. That replica then recovers again,
keeping its applied state. Reports and membership entries spread the known incarnations. Two live processes would fence
each other for ever, so a process at a new address starts no replica until the controller accepts it or has been
unreachable for 3 s, a running process that the controller refuses exits, and a process exits if its id answers at its
own address.

**Rejected.** Unordered process ids, and exiting when superseded: the delayed query of a dead process would then stop a
healthy one.

**Cost.** One more fsync on each peer per recovery, and about 7 bytes per Raft message. If all nodes change their
addresses at once, they start 3 s later.

**Tests.** `replication/refused_replacement_votes_with_old_recovery`,
`replication/resumed_machine_votes_after_its_replacement`, `replaced_process_recovers_again_before_it_votes`.
