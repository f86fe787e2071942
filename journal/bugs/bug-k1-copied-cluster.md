# K1: a copy of the nodes' disks deletes its original's objects

Status: fixed. Disk images that run for more than 7 days, or are activated, are outside the fault model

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

**Why images cannot be recognized.** Take block-level images at time t of an idle cluster. In history A, the cluster loses power
at t and restarts. In history B, it commits a row after t, loses power before it next uses object storage, and the images
start on machines with the same addresses. Every starting process reads the same disk, messages and objects in both, so
it acts alike. In A, O2 and O27 require it to delete the old checkpoint by itself. In B, the original needs that one. Only
two designs separate them: a put before each acknowledgement, which ends S1, or an operator after every power loss, which
ends O2 and asks the operator exactly what B assumes that they got wrong.

The same holds for a copy of the *files* of 0.2.0 or 0.1.0, which recorded no directory: A is then the documented upgrade.

A model tester of the change found two more copies that were confirmed: an upgraded one at other addresses while it had no
claim, and a forced one (`recovery/file_copy_is_confirmed_without_activate`). Both now need `cluster activate`.

**What failed.** Without the exception for moved stores, `gc` failed on a whole data directory that was opened on other
ports. That exception also accepts images that spell the addresses of the original's stores differently.

**Cost.** If all nodes get new addresses or new directories at once, on S3 or the same stores, the cluster stores no
checkpoint and is not ready until `cluster activate` (K253). That includes a restore of all nodes, or a force, from a backup of files.

**Tests.** `recovery/k01_copy_with_original_peer_addresses`, `recovery/k01_copy_replaces_stopped_cluster`,
`recovery/k01_copy_at_same_addresses`. `recovery/k01_disk_images_at_same_addresses` shows history B.

## Release 0.4.0: deferred deletes

The argument above assumed that history A must delete *at once*. It only has to delete eventually.

| Option | Cost | Verdict |
| --- | --- | --- |
| A put before each acknowledgement | No commit during a storage outage | No |
| No deletion at all until an operator confirms | Garbage grows without bound after each power loss | No |
| Keep the objects below the images' first term | The original may have used higher terms after the images were taken | Wrong |
| Keep the objects that are older than the start, by their modification time | It depends on the stores' clocks | No |
| Store one list of the existing objects for each shard | One more format, and a put before full storage can be freed | Not built |
| **Each replica lists the objects at its first sweep, and keeps those for 7 days** | Up to one copy of a shard for each process that leads it | Chosen |

A start that no running node approves commits the deferral to the topology, before it may delete anything. So does the
first start on objects of release 0.1.0. `cluster activate` ends it. That command first waits until its node's own start is
accepted, which takes up to 6 s, and an activation count keeps a slower start from beginning the deferral again.

**A second fault,** found by reading: the images leave checkpoints of higher terms, and a later rebuild adopts the highest.
A leader that lists such a checkpoint now skips to a higher term. Deleting it would have destroyed something in doubt.

**What is outside the fault model.** P1 allows one older disk of a shard. Images roll back all three, and the argument above
shows that no server can notice it. Any cluster that frees space without an operator must therefore delete the original's objects
after some time T; here T is 7 days (K616). `cluster activate` on the images declares that the original
is gone. In both cases the original needs a rebuild.

**Tests.** `a_restart_of_all_nodes_retains_existing_objects_until_the_deferral_ends`, `delayed_updates_neither_begin_nor_end_a_deferral`.
