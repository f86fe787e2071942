# K129: a node with a new address, or with replaced peers, never rejoins

Status: fixed

**Found by** a model tester of replication and placement, and one of the operator's tools. The node stayed unready.

**Cause.** The configured address of a peer always overrode the recorded one, and a node with a topology ignored the
other nodes of its file.

**Fix.** A recorded address overrides the configured one once it changes while the process runs. One that was recorded
earlier does not, since it would connect a copied cluster to its original. A node also looks for the controller among
the nodes of its file.

**Cost.** None.

**Tests.** `replication/node_with_new_address_never_rejoins`, `replication/node_with_a_new_address_never_becomes_ready`,
`replication/node_with_outdated_topology_never_rejoins`.
