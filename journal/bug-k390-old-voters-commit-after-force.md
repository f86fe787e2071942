# K390: the old voters acknowledge writes after a demoted node was forced

Status: partly fixed. No fix is possible before the forced node has reached object storage. No attempt was made for stores that answer late

A model tester of the operator's tools had the lead, and a model tester of the fixes reproduced it. The two old voters returned while the
forced node was stopped. They acknowledged a write, and discarded it when they met that node.

**Cause.** Two voters recover without a demoted member unless a marker says that one of them was replaced. A force stored none.

**Fix.** A forced group's leader stores a marker for the end of each earlier era. Two voters look for it too, and then wait for all members.

**Cost.** One more read in such a recovery. Markers are never deleted. So if a forced node has served, and its disk is then discarded in favor of the old
ones, two voters of that group no longer restart without their demoted member.

**Limit.** `cluster force` runs on a stopped node, while the stores may be down with the other machines. Until that node has stored the marker,
the old voters see exactly what they would see after a power loss with one dead machine, from which they must recover. With `lazypage store`,
they also wait only 0.5 s for the marker, which a longer wait would change at a cost in availability; that was not tried.

**Tests.** `consensus/old_voters_commit_after_force`. `known/k390_forced_node_never_started` is expected to fail.
