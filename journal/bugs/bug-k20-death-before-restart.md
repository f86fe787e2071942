# K20: a death just before another node's restart halts shards

Status: fixed. A reboot within 6 s of a death still halts, which is a limit of P5

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. (a) One follower died,
and 2 s later the other got SIGTERM. (b) The nodes were restarted in turn during a storage outage.

**Cause.** (a) A recovery needs every voter, and the dead one was not yet demoted. (b) A replica's state came only from
its checkpoint.

**Fix.** (a) On SIGTERM a node asks the voters of its groups. If one is silent, it has the leaders demote that one after
0.7 s, and waits up to 4 s. (b) A replica that has not loaded its checkpoint after 2 s takes the applied state of a peer
(`state_transfer.rs`), and keeps its own log.

A state above 16 MiB is sent in parts, one state at a time for each node (`storage/k20_large_state_in_outage`). At first a refused
replica did not ask again, as a model tester of the change found (`storage/several_large_states_in_outage`).

**Why the rest of (a) has no fix.** In history 1, A is dead, and B restarts intact. In history 2, A and B have committed an
entry without C; then A dies, and B restarts on a copy of its disk from before that. B and C have the same disks, memory and
messages in both, since C cannot tell a pause of its own from no delay. P1.3 forbids serving in 2, so they cannot serve in 1.

**Why (b) has no complete fix.** The leader runs a `checked` write on pages that it can trust, and not on the device's.
Volumes exceed any node's disk, so some page is only in object storage. S1 promises only cached pages.

**Cost.** A graceful stop takes up to 4 s longer beside a node that has just died.

**Tests.** `replication/k20_death_before_restart`.

**What failed.** Simulation seeds 3941 and 4039 showed a replica's state going back, when its leader offered a snapshot
older than the state that it had from a peer. Such a snapshot now replaces only the log.

The original write of (b) still fails, since it runs SQL on the server, whose caches are empty. Saving the newest 64 MiB of
blocks at a graceful stop made it pass, and was undone. A model tester of the change restored the nodes and the bucket to an
older state without `cache/`. Object names were then reused, and the saved blocks gave rows of the discarded history. They also
kept purged bytes. `replication/k20_remaining_halts` shows that write and the crash of (a), and is expected to fail.

**A regression,** found by a model tester of the change: a briefly paused voter was demoted, and the stopping node left two
healthy ones without a quorum (`replication/pause_during_graceful_stop_halts_shard`). A demotion is now hastened only if the
voter refuses connections. So in release 0.3.0, (a) remained for a machine that had lost power.

**Release 0.4.0.** A stopping node now also waits for a voter that is merely silent, until it answers or the usual `demotion_timeout`
demotes it. The limit is 8 s (`replication/graceful_restart_beside_silent_node_halts`). `cluster recover` accepts several lost nodes
(`replication/recover_refuses_two_lost_nodes`). Its safety rule is unchanged: intact logs of at least half of each voter set must answer, and
these intersect every quorum.

**A restart after a process crash.** The argument for (a) assumes that only the disk survives. A record in `/dev/shm` survives a process
too, and shows that the log is current: [sync-record.md](../decisions/sync-record.md).

**The disk cache of release 0.4.0** is keyed by content hashes, and fixes (b) on S3 for the pages that a node has read or written:
[persistent-cache.md](../decisions/persistent-cache.md). `replication/k20_remaining_halts` now passes.
