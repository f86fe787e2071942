# K1: a copy of the nodes' disks deletes its original's objects

Status: partly fixed. A copy with the same addresses that starts while the original is stopped still replaces it

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. One copy reached the
original at its peer addresses and was approved. Another started while the original was stopped.

**Cause.** The first committed its start id through the original's metadata group. The second took silence for a
restart.

**Fix.** A process exits if its own id answers at its address. That also makes the first case deterministic. A node
deletes objects only at a confirmed peer address. A node at a confirmed address confirms all others, so a change of some
addresses needs nothing, and a cluster that has moved together with its stores is confirmed too. Otherwise `cluster
activate` confirms.

**What remains, and why.** Take a copy on an isolated network with the same addresses and settings, while the original
is stopped and has stored nothing since the copy was made. Each of its processes reads the same disk, messages and
objects as after a power loss at the time of the copy. O2 requires that cluster to go on by itself, so the copy does
too.

**What failed.** Without the exception for moved stores, `gc` failed on a whole data directory that was opened on other
ports.

**Cost.** If all nodes get new addresses at once, on S3 or the same stores, sweeps, `gc` and `undelete` fail until
`cluster activate`.

**Tests.** `known/k01_copy_with_original_peer_addresses`, `known/k01_copy_replaces_stopped_cluster`.

`known/k01_copy_at_same_addresses` shows what remains, and is expected to fail.
