# K390: the old voters acknowledge writes after a demoted node was forced

Status: fixed

A model tester of the operator's tools had the lead, and a model tester of the fixes reproduced it. The two old voters returned while the
forced node was stopped. They acknowledged a write, and discarded it when they met that node.

**Cause.** Two voters recover without a demoted member unless a marker says that one of them was replaced. A force stored none.

**The fix of release 0.3.0.** A forced group's leader stores a marker for the end of each earlier era. Two voters look for it too, and then wait for all members.

**Cost.** One more read in such a recovery. Markers are never deleted. So if a forced node has served, and its disk is then discarded in favor of the old
ones, two voters of that group no longer restart without their demoted member.

**What remained.** `cluster force` runs on a stopped node, while the stores may be down with the other machines. Until that node has stored the marker,
the old voters see exactly what they would see after a power loss with one dead machine, from which they must recover. With `lazypage store`,
they also wait only 0.5 s for the marker, which a longer wait would change at a cost in availability; that was not tried.

## Release 0.4.0: a provisional force

The old voters cannot know of the force, so they will commit. The fault was that they later discarded those commits.

| Option | Verdict |
| --- | --- |
| `cluster force` stores the marker itself | It would fail whenever the stores are down with the lost machines |
| An old replica exits if it has committed entries that the forced log lacks | No disk records which entries are committed. An exit also stops the node's other shards, and its answers to the survivor |
| **An old replica with a more recent log waits, and the survivor abandons a force that all others reject** | Chosen |

A force records its *fork point*, the survivor's last log id. Each replica of the new era adopts it in its recovery. An old
replica enters the new era only if its last log id is not above that. Otherwise it keeps its log, also if it is no longer a member,
and `cluster status` lists it. Moving its directory away is the operator's declaration.

While the survivor is the only voter, it has acknowledged no write, and asks the other replicas every 1.2 s. If each has a more
recent intact log, it empties its own and restarts as a node with an empty disk does.

- **Only the survivor decides.** It is also the only one that can add a voter, so a force cannot be both abandoned and completed.
- **Every other replica must reject it, not just a quorum.** Any other one may have entered the new era already.
- **It stores no checkpoint while alone.** That checkpoint would outrank the old voters' in a rebuild, and its sweep would delete their objects.
- **The metadata group is exempt.** Its topology has already spread to other nodes, and its revocations are in object storage.

**The lead about the 0.5 s.** Two starting voters now wait for the marker on `lazypage store` too (K5), and a survivor stores that marker
before it gets a second voter. A voter that never stopped needs no marker to commit, so a longer wait beside one would prevent nothing.

**Cost.** An old disk with an uncommitted entry needs an operator too. If one old voter returns empty and joins, the force is final, and the
other's commits remain only on its disk; the operator has accepted that with `--accept-data-loss`. Forces of earlier releases have no fork
point, so every disk from before one waits.

**Tests.** `recovery/old_voters_commit_after_force`, `recovery/k390_forced_node_never_started`, and `crates/consensus/tests/force.rs`, with
27 combinations of returning disks.
