# K1: a copy of the nodes' disks deletes its original's objects

Status: partly fixed, with a proof that the rest has no fix: disk images, or files of an earlier release, that run at the same addresses while the original is stopped

**Found by** the developers of release 0.2.0, and reproduced by a model tester of the known bugs. One copy reached the
original at its peer addresses and was approved. Another started while the original was stopped.

**Cause.** The first committed its start id through the original's metadata group. The second took silence for a
restart.

**Fix.** A process exits if its own id answers at its address. That also makes the first case deterministic. A node
deletes objects only at a confirmed peer address. A node at a confirmed address confirms all others, so a change of some
addresses needs nothing, and a cluster that has moved together with its stores is confirmed too. Otherwise `cluster
activate` confirms.

The same holds for a node's directory, which is identified by its inode number and creation time (`locations.rs`). So a
copy of the files is recognized at the same addresses too. An earlier argument had overlooked that a process can observe
this.

**Why the rest has no fix.** Take block-level images at time t of an idle cluster. In history A, the cluster loses power
at t and restarts. In history B, it commits a row after t, loses power before it next uses object storage, and the images
start on machines with the same addresses. Every starting process reads the same disk, messages and objects in both, so
it acts alike. In A, O2 and O27 require it to delete the old checkpoint by itself. In B, the original needs that one. Only
two designs separate them: a put before each acknowledgement, which ends S1, or an operator after every power loss, which
ends O2 and asks the operator exactly what B assumes that they got wrong.

The same holds for a copy of the *files* of 0.2.0 or 0.1.0, which recorded no directory: A is then the documented upgrade.

A model tester of the change found two more copies that were confirmed: an upgraded one at other addresses while it had no
claim, and a forced one (`identity/file_copy_is_confirmed_without_activate`). Both now need `cluster activate`.

**What failed.** Without the exception for moved stores, `gc` failed on a whole data directory that was opened on other
ports. That exception also accepts images that spell the addresses of the original's stores differently.

**Cost.** If all nodes get new addresses or new directories at once, on S3 or the same stores, the cluster stores no
checkpoint and is not ready until `cluster activate` (K253). That includes a restore of all nodes, or a force, from a backup of files.

**Tests.** `known/k01_copy_with_original_peer_addresses`, `known/k01_copy_replaces_stopped_cluster`,
`known/k01_copy_at_same_addresses`. `known/k01_disk_images_at_same_addresses` shows history B, and is expected to fail.
