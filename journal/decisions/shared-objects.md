# Who owns a shared object

## Problem

A shard's sweep deletes every object with its name that its own checkpoint omits. Three features make others refer to those objects:
forks, backups with the clusters restored from them, and volumes that move to another shard. Each could lose data to that sweep, so
they needed one rule before any was built.

## The rule

1. An object has one owner: the shard in its name, in one object storage. Only the owner's sweep deletes it.
2. A reference counts only once it is in the owner's replicated state.
3. A copy in another storage is another object, with another owner.

| Feature | How it meets the rule |
| --- | --- |
| A fork | It lives on its parent's shard, whose checkpoint unites the extents of all its volumes. Its name's shard holds only a pointer, which is repaired from the volumes after a rebuild |
| A backup | It owns copies, named by id, length and hash, and retains nothing in the cluster. It copies the set of objects that a state refers to, whatever shard their names have |
| A restored cluster | It owns what it has copied. For the rest it has a hold in the backup, which is rule 2 with the backup as the owner |
| A moved volume (not built) | The owner logs a loan, with the objects and the borrower, before the borrower refers to them. It ends the loan after a stored checkpoint of the borrower omits them |

## Options

None of the others was built.

| Option | Verdict |
| --- | --- |
| Reference counts in the metadata group | Every flush and compaction would write there. A rebuild and a backup would have to recover that group too |
| A sweep that marks from the checkpoints of all shards | One shard without a leader stops all deletion, and each sweep reads every checkpoint |
| A fork on the shard of its own name, with a loan | It needs the whole protocol of a move, for a feature that does not |
| The backup retains objects in the cluster while it copies | A stalled backup would delay the erasure of a purged volume. Capturing again costs less: see [backup](backup.md) |
| A restored cluster that refers to the backup for good | The backup could never be deleted, and every cold read would cross regions |

## What moves must add

A backup captures its shards at different instants, and a rebuild reads checkpoints of different ages. A volume that moves from A to B must not
be in neither. So A keeps its record of the volume, with the number of the move, until B has stored a checkpoint with it. A capture of A without
that record must name the move, and the backup must then capture B again before it adds a point. A volume that is in both goes to the higher number.

The backup's expiry takes each object's watermark from the shard in its name, and its references from all shards of a point. A loan must
therefore count among the objects of its owner's capture. If it does not, the point is marked as discontinuous, which costs space and no data.
