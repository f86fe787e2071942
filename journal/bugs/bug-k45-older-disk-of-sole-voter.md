# K45: an older disk of a sole voter drops commits

Status: fixed

**Found by** a model tester of replication and placement. A backup from just after `cluster force`, or from a one-node
cluster that grew later, served without later commits.

**Cause.** A recovery asks the voters of the newest membership that it knows. A sole voter asked nobody.

**Fix.** A sole voter stores a marker of its era in object storage before it appends a membership with a second voter
(`markers.rs`). A sole voter's recovery reads that marker, and if it exists, waits for the nodes that it knows, or
for any later voter. In a
cluster of an earlier release, each leader stores the marker of its era. A one-node cluster gets its id at the
bootstrap, since the marker's name has it.

**Rejected.** A token from `cluster force` that lets one start skip the check: a backup would hold it too. Asking the
configured nodes instead: they may be down.

**Cost.** A sole voter starts only when object storage can deny an object. With `lazypage store` that needs all stores
but one, and up to `dead_timeout` if one is down.

**Tests.** `recovery/older_disk_of_forced_node_loses_commits`, `replication/older_disk_of_first_node_loses_commits`,
`older_disk_of_a_sole_voter_waits_for_the_later_voters`.

**Found by a model tester of the change.** A backup from between two forces looked for the marker of an era that never
grew, so a growing group now stores those of all earlier eras too
(`recovery/older_disk_of_twice_forced_node_loses_commits`). And a regression: a survivor waited for two lost stores,
whose removal needed the survivor. A store's state can now be changed without the nodes
(`recovery/forced_survivor_never_serves_with_new_machines`).

Markers first named the group's nodes. Two leaders then stored different contents on different stores, which blocked the
removal of a store. Their content is now constant (`storage/conflicting_marker_blocks_store_removal`).
