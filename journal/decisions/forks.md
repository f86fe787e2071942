# Forks

## Problem

A staging copy of 20 GB took about 8 minutes by export and import, and twice the storage. Layers name no volume, so two manifests can list
the same ones. But a shard's sweep deletes what its own checkpoint omits, and the hash of the fork's name selects another shard.

## Where a fork lives

| Option | What must cross shards | A bug there causes | Verdict |
| --- | --- | --- | --- |
| On the shard of its name | Holds on objects, their release, relocation after a purge, cache pruning, audits and rebuilds | Lost pages | Not built |
| On its parent's shard, with a map of names in the metadata group | The map. It is not in object storage, and a node's copy can be stale, so each shard needs a fence anyway | A name that is not found | Not built |
| **On its parent's shard, to which the name's home shard delegates it** | One record for each name | A name that is not found | Chosen |

Moving a volume needs both halves: a name that points to another shard, and holds on objects. This builds the first. A move would hand
over the delegation while the volume keeps its name, and add the holds.

## Names

The first design passed a name from shard to shard like a token, with a version. Each shard then keeps a record for ever, since a late
duplicate could otherwise bring the name back. The home shard now stays the authority. One counter on each side replaces tombstones
(`state/names.rs`), and both work from any value, so a recovery needs no care for them. The price is that taking back one name fails
the other forks in flight on that shard, which the client repeats.

A rebuild or a backup has each shard at another instant. Ordering their checkpoints would put one into each fork, and would not help a backup.
So the delegations are derived: a rebuild starts with none, and the forks register. If two volumes then have one name, the choice needs no
clock. Either choice undoes only a deletion and a creation within the interval that the recovery loses anyway.

A request costs one lookup in the home shard's map, which is empty without forks. No node caches a location.

## An earlier snapshot

A layer can hold versions above the fork's LSN, which the fork will use again.

| Option | Verdict |
| --- | --- |
| Fork the head, and restore | Copies every page that has changed since |
| Write a new index over the old chains | Its time grows with the volume |
| **Lower the layer's `last_lsn` in the manifest** | Chosen. Reads, summaries and merges ignore what is above it |

The records of inherited layers are ignored too. Otherwise a transaction id of the parent would count as applied in the fork, even one from after the snapshot.

Copying the parent's tail would spare the flush, but would bring its records and table ids along. A fork of the head therefore takes a lease and flushes.

## Compaction

To the planner, all of the parent's history is garbage in the fork. It would rewrite the base at once, and store it twice. So a fork does
not merge what another volume shares. The parent does, because nightly forks would otherwise freeze more and more of its layers.
A relocation copies a shared extent once for all volumes in its plan.

## Cost

A fork of 1.2 GB took 25 to 29 ms in three runs, with the start of the command. The time includes one flush of the shard, if the snapshot needs it.
A volume of 20 GB was not measured. Its command copies about as many manifest entries, since they share their lists of extents.

## Tests

- `crates/shard/tests/replica/forks.rs` replaces volumes by forks of leased snapshots, under faults and constant collection, and compares pages,
  versions and summaries with a model. No object may remain at the end.
- `crates/cli/tests/end_to_end/forks.rs` has five commands race for one name while nodes restart, and rebuilds clusters with forks, one of them to two instants.
