# K45: an older disk of a sole voter drops commits

Status: fixed

**Found by** a model tester of replication and placement. A backup from just after `cluster force`, or from a one-node
cluster that grew later, served without later commits.

**Cause.** A recovery asks the voters of the newest membership that it knows. A sole voter asked nobody.

**Fix.** A sole voter stores a marker of its era in object storage before it appends a membership with a second voter
(`markers.rs`). A sole voter's recovery reads that marker, and if it exists, waits for the nodes that it names. In a
cluster of an earlier release, each leader stores the marker of its era. A one-node cluster gets its id at the
bootstrap, since the marker's name has it.

**Rejected.** A token from `cluster force` that lets one start skip the check: a backup would hold it too. Asking the
configured nodes instead: they may be down.

**Cost.** A sole voter starts only when object storage can deny an object. With `lazypage store` that needs all stores
but one, and up to `dead_timeout` if one is down.

**Tests.** `consensus/older_disk_of_forced_node_loses_commits`, `siblings/older_disk_of_first_node_loses_commits`,
`older_disk_of_a_sole_voter_waits_for_the_later_voters`.
