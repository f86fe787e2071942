# A continuous backup, and a restore that devices resume from

## Problem

The backup scripts exported every volume in turn, at 0.7 to 0.8 s even for a tiny one: over four hours for 20,000. One deleted volume aborted
them. A restore imported every page first, lost all history, and left every queued write `unknown`. The objective is to lose at most 5 minutes of
commits with a region, and to serve again within an hour. [shared-objects](shared-objects.md) settles who owns an object.

Unless a row has figures, only the chosen option was built.

## What is copied

| Option | Verdict |
| --- | --- |
| The bucket's own replication | It has no order, so a checkpoint can arrive before its objects. It repeats a wrong purge, and `lazypage store` has none |
| The newest stored checkpoint and its objects | The first plan. The lag is then the checkpoint interval plus the backup's, so rarer checkpoints would raise it. An idle shard looks stale. The process needs the keys of the stores or the bucket |
| Ask each leader for a checkpoint | It fixes the lag, but brings back the puts and listings that rarer checkpoints should save |
| Ship the log | Seconds of lag, but a second format to replay, and the log would have to wait for the backup |
| **The leader's applied state with its unflushed writes, through the device port** | Chosen. It is a checkpoint that is never stored in the cluster. A rebuild already flushes the tails that it finds |

The cost is that a commit is copied twice, in a state and later in a layer, and that objects pass through a node.

A state has every volume of its shard, so its size does not follow the change. It is stored as a zstd frame with the last whole state as its prefix.
Each delta is against that base, so a restore reads at most two blobs for each shard. A new base is stored once the deltas have cost as much as the old
one. A delta by volume would also save the download, but needs a second stored format. It is the next step if states reach gigabytes.

## The race with garbage collection

A capture retains nothing. If an object is gone, the leader says whether it was collected or lost, and the backup captures again. Each attempt needs
only what was written since the last. Retaining the objects would end the retries, but a stalled backup would then delay a purge, and a new
leader would forget the hold.

## Killed and concurrent writers

The drill on SeaweedFS once found a published state "missing or damaged" after it had killed two racing writers.

- **The first guess** was that a conditional put is not atomic there, so that both had added one point. In 60 races of a probe, exactly one put won each.
  But the review found a real window: a paused writer could add a point whose blobs an expiry had just deleted. A point is now a claim and a marker
  (`point_log.rs`), which closes it, and does not rely on the atomicity of a conditional put.
- **The cause,** as far as a probe shows it: SeaweedFS 4.18 stores an empty object if the connection ends between the headers and the body of a put (6 of 6
  times). Both writers gave equal states one name, so a killed put could replace the other's published blob. Each blob now has a name of its own, and an object is
  put conditionally.
- A restored cluster had the same fault: it took an empty object for a finished copy, and would have released the backup. It now compares lengths.
- **That fix still repaired an object of the wrong length with an unconditional put.** A second probe opened a put, let another writer store the whole object, and then
  closed the first connection. Without a condition, the object became empty (3 of 3 sizes). With `If-None-Match` or `If-Match` it stayed whole (3 of 3 each), and so it did if part
  of the body had arrived. So SeaweedFS evaluates a condition when it commits, and a repair now has `If-Match` with the damaged object's ETag.
- An empty object could also be a cluster's newest checkpoint, a revocation record or a membership marker. With one of the first two, a rebuild failed
  (`recovery/empty_checkpoint_blocks_rebuild`). The S3 client therefore omits empty objects from listings,
  and replaces one when a conditional put needs its name. That replaced the special cases of holds and of a restore's copies, which deleted and then created.
  The cost is that no sweep deletes an empty object. Repairing under a second name needs no `If-Match`, but every reader would have to search for it.

## Expiry

| Option | Verdict |
| --- | --- |
| Mark from every retained point | A week has about 350 points. Each costs a read and a decode of every shard's state |
| Log the objects that each point drops | Thinning must merge those logs, and one forgotten hold would retain all later garbage |
| **Sweep by the oldest point's watermarks** | Chosen. It is the shard's own proof, and reads one point, the holds, and the discontinuous points |

The proof fails after a cluster returns to an earlier state: a restore with `--at` that continues in the same target refers to garbage again. The
writer compares each point with the one before, and marks such a point as a further root. The cost of the rule is that thinning frees only states.
An object that lived for a minute stays for the whole retention.

Thinning by the hour would lose a volume that is created and purged within one hour. So a state names its last purged volume, and the point before
a change of that is kept.

## Restore

| Question | Option | Verdict |
| --- | --- | --- |
| The generation | Take over the storage with a new owner record | A running cluster takes the next record for a successor, and fences itself |
| | **Raise it in each shard's log, while the shard is empty** | Chosen. The capture becomes the checkpoint of the generation before, so the rebuild, its verification and its report are used unchanged |
| Reading | An overlay of the two stores | It sees only a name, and a name can have two contents after a rollback of the disks |
| | **A fallback in the block cache** | Chosen. An extent has the object's hash, which is part of its name in the backup |
| The credentials | In the log | They would be in every checkpoint, and so in the next backup |
| | In each node's file | One more step in a disaster |
| | **In the cluster's own storage, until the copy ends** | Chosen |

A rebuild keeps the id of a deleted volume, because an undelete waits for a checkpoint. It does not wait for the backup, so a restore gives those a new id too.

## Devices

The restored volume lists its previous id and last LSN, and `VolumeRecreated` carries them. An LSN has one content under one id, so the device can decide alone.

- **It has seen nothing later.** Its whole state is valid. It changes the id that it sends, and repeats the call. Resetting it would have been simpler, but
  250,000 devices would start cold on a cold cluster, and a `checked` write without pages would lose the snapshot that it is recorded on. For that, the leases are kept.
  A lease that was taken after the capture is on the restored head or on a lost snapshot, so one lease on each head covers all of them.
- **It has seen a later LSN.** It is told, and reset. Each write is cancelled under its old creation LSN, so the servers answer with its restored outcome or
  record a refusal. This also refuses the rare write whose replica had only heard of a lost snapshot, in a sync that was cut off.
- A lost commit that is still in the outbox could be sent again. It is listed as refused instead: the application has been told of the loss, and may redo it.

The highest LSN of the page cache counts as seen. After a power loss the cache can have pages of a sync that the ledger has forgotten.

`cluster rebuild` and `cluster force` could resume devices in the same way. They were left as released: their fault tests assert `unknown`.

## Measurements

[Performance](../results/results-0.4.md#backup-and-restore) has the figures and the command.

**A wrong guess.** The first version copied 12 objects at a time, sized for objects of 16 MiB. But each small import makes objects of its own. At 63
copies/s, 20,000 imports left the backup 283 s behind, and its newest point had 5,572 of the volumes. The limit now counts MiB: 192 in all, and 64 for one
shard. The same imports, 2.4 GB in 79 s, then showed at most 38 s in samples 10 s apart. That is about three times the byte rate of 5,000 commits/s.
The restored cluster had the same fault, with 2 copies for each shard: 788 MB took 37 s. With 16, 2,420 MB take 23 to 29 s.

**Not measured.** The lag at 5,000 commits/s, 250,000 leases, a schema of 100 tables, terabytes, a wide-area link and Amazon S3.

**Memory.** The process peaked at 2.4 GB, ten times the bytes in flight. Each of its 192 copying threads kept huge pages. With those disabled from outside,
a backup of 3,000 volumes took 168 and 179 MB in place of 864 and 898. The command now disables them, as the servers do.

**A review as an operator** found that a drill's cluster could continue the backup in production's target, which then refused production. A hold now records the
newest point at the restore. The restored cluster may continue only from that one.
