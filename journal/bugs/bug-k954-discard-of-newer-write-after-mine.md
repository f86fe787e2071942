# K954: the discard of a newer write does not bring back the assignment that it has superseded

Status: open (`conflicts/k954_discard_of_newer_write_after_mine`)

**Found by** a review of the fix of K526, which caused it. Release 0.4.0 stores the older value, also over a newer one that commits.

**How it shows.** A write of price 9 is refused. The device queues price 5, and keeps mine before a sync. The write of 5 is refused and discarded. The job has neither price.

**Cause.** The conflict lists 5 as both `mine` and `theirs`, and the resolved write leaves out its assignment. The write that has 5 can still be refused.

**Tried.** Failing with "sync first", as for K953. That refuses an offline resolution after any further edit of the value, which is ordinary use and which
`resolution_keeps_the_newer_value_for_every_pair_of_statements` requires.

**Rejected.** A conditional assignment is recorded with the newer value, so the next "mine" would store the discarded one. The resolved write cannot precede the newer one,
whose expectations have the committed value.
