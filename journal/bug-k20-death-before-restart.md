# K20: a death just before another node's restart halts shards

Status: partly fixed. A crash within 6 s of a death still needs `cluster recover`; in (b), stored pages stay unreadable, and a state above 32 MiB is not transferred

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. (a) One follower died,
and 2 s later the other got SIGTERM. (b) The nodes were restarted in turn during a storage outage.

**Cause.** (a) A recovery needs every voter, and the dead one was not yet demoted. (b) A replica's state came only from
its checkpoint.

**Fix.** (a) On SIGTERM a node asks the voters of its groups. If one is silent, it has the leaders demote that one after
0.7 s, and waits up to 4 s. (b) A replica that has not loaded its checkpoint after 2 s takes the applied state of a peer
(`state_transfer.rs`), and keeps its own log.

**What remains, and why.** After a crash, "B is intact and A is dead" looks to B and C exactly like "B was rolled back,
and A, which has a commit, is cut off". P1.3 forbids serving in the second case. The size limit exists because the state
shares a connection with heartbeats.

**Cost.** A graceful stop takes up to 4 s longer beside a node that has just died.

**Tests.** `known/k20_death_before_restart`.

**What failed.** Simulation seeds 3941 and 4039 showed a replica's state going back, when its leader offered a snapshot
older than the state that it had from a peer. Such a snapshot now replaces only the log.

The original write of (b) still fails: it runs SQL on the server, whose caches are empty after a restart. That needs a
persistent cache. It and the crash are now in `known/k20_remaining_halts`, which is expected to fail.

**A regression,** found by a model tester of the change: a briefly paused voter was demoted, and the stopping node left two
healthy ones without a quorum (`followup/pause_during_graceful_stop_halts_shard`). A demotion is now hastened only if the
voter refuses connections. So (a) remains for a machine that has lost power.
