# One owner for object storage, and recoverable deletion

## Problem
Release 0.1.0 chose each shard's generation by listing its objects. Two clusters that started on one prefix both chose 0,
wrote the same names, and swept each other's objects. A `cluster rebuild` on the prefix of a running cluster adopted its
generation and then deleted its checkpoint. The test store turned every put into a conditional one, so no test overwrote.

## Options for the owner
| Option | Verdict |
| --- | --- |
| Only `PutMode::Create` | Stops overwrites, but not sweeps. Kept as a second line of defence. |
| One claim per shard, with a nonce from that shard's log | Safe and needs no metadata. But two clusters that start together split the shards, and a cluster with more shards gets the surplus ones. Not built. |
| An id derived from the keys or the node addresses | A rebuild keeps both, so it could not tell the new cluster from the lost one. |
| One mutable owner object, replaced with `If-Match` | `lazypage store` has only immutable objects. |
| A lease with an expiry time | Makes safety depend on clocks, and stops commits during an S3 outage. |
| A random cluster id in the metadata, and numbered immutable records | Chosen. Creating the next number is a compare-and-swap on both backends. |

The fence is checked where data can be destroyed: a sweep reads the owner after it has stored its checkpoint. The header of
`ownership.rs` has the argument. Commits do not read the owner, so they continue during an outage. A fenced cluster therefore
acknowledges commits until its next poll, 2 s later if it can reach the storage.

A first guess was to let `cluster rebuild` be the explicit takeover, with no further check. The failure that was reported,
however, was a drill by an operator who did not mean to stop production. So the rebuild first challenges the owner, which
costs 6 s in a real disaster. A heartbeat object would need the same wait, and a put in place of each listing. `--dry-run`
is the drill.

Costs: each node makes one listing and two gets every 2 s, and each sweep one more of each. A new cluster creates no volume
until object storage has answered once.

A cluster that awaits its rebuild reports itself as ready. Scripts wait for readiness before they run the rebuild, and the
cluster holds no data yet.

`disable_conditional_put` is off by default. It lets servers without `If-None-Match` work as under 0.1.0, and leaves a race
between two clusters that claim an empty prefix within one round trip.

## A rebuild that verifies
Comparing lengths with a listing finds missing and truncated objects for free, but not changed bytes. The default reads every
blob, since a rebuild is rare and its report is what the operator relies on. `--skip-checksums` is for when time matters more.
The time of a large verification has not been measured.

A damaged volume is not adopted, and its shard does not take over the old generation's garbage. So an object that is restored
from a backup makes a second rebuild succeed. Refusing the whole rebuild would keep 5,999 intact volumes offline for one.

## Keeping the id of a deleted volume across a rebuild
A rebuild gives new ids because commits after the checkpoint are lost and their LSNs are used again. A volume that the last
checkpoint has as deleted has no such commits, unless it was undeleted in between. So an undelete has two log entries with a
checkpoint between them. The first marks the volume, and a rebuild gives a marked volume a new id. With one entry, the test
`a_rebuild_gives_a_new_id_to_a_volume_that_was_undeleted_after_the_last_checkpoint` would see LSN 1 used twice under one id.

## Staged values
The alternative was to put the chunks in the Raft log and flush them like pages. That saves one put per request, but sends
each photo through three logs and three memories before it goes through them again as pages. One object per request needs no
new flush or compaction rule: the sweep frees it like any other. The cost is that uploads wait while object storage is down.

## Late puts
`leased_snapshots_survive_constant_collection_and_faults` failed for 2 of 161 seeds, with more bytes stored than 1.25 times
those referenced. A put that had returned an error created its object after the last sweep, and an idle shard sweeps no more.
A sweep is now repeated 5 s after the start of a term or a background error. Seeds 0 to 599 then passed.

## A copy of the nodes' disks
A copy has the cluster id, so it passed the owner check. It elects a higher term, so its watermark covers every object of the
original. In `copied_nodes.rs` without the fence, one `gc` on the copy deleted the original's checkpoint and layers. It could not
overwrite an object, since puts are conditional.

| Option | Verdict |
| --- | --- |
| Record the machine id, inode or address of each disk | A clone of a VM in another network has the same ones. |
| Each term claims a numbered record per shard | Safe, but the copy always wins, since it holds the newer term. |
| A process challenges the running process with its node id | A copy of a node that is down passes, and may lead. |
| The cluster renews a token in storage every few seconds | It needs the same wait at a restart, and constant puts. |
| A start id in the metadata, and markers in storage | Chosen. The header of `ownership/starts.rs` has the rules. |

Only a running original can tell a copy from a restart, so a restart of all nodes must wait. Only checkpoints wait: a copy's
layers have names that the original refuses to overwrite and later sweeps. The markers use no compare-and-swap, because a get on
`lazypage store` may return the losing copy of two simultaneous puts.

Not closed: a copy that keeps the original's peer addresses talks to the original's nodes. And a copy that loads a checkpoint
just before the original replaces it, and is accepted because the original then dies within 2 s, refers to swept objects.

## Revocations
They were only in the metadata group. Putting them into each shard's checkpoint would not cover a forced or restored group, and
would lose the last 30 s. A numbered log would need the compare-and-swap above. So each revocation is one object with a random
name, and a node refuses the union of those and its topology. Nodes list them at their start and after each operator's change.
The backup scripts carry them to another site.
