# The disk cache survives restarts

## Problem

The disk tier was an unlinked file of 2 GiB. After a restart, a node on S3 fetched everything again. A list of block names refilled the memory tier
in the background, but 1,000 rows that were cached before a restart still took 16.9 s and 486 GETs after it.

An earlier attempt saved blocks by object name, and was undone ([K20](../bugs/bug-k20-death-before-restart.md)). A restore of the nodes and the
bucket reuses names, so it gave rows of the discarded history. It also kept purged bytes.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| The key | The object's name and length | A restore can repeat both. A blob's checksum does not cover its position. |
| | The object's ETag | It needs a request, which an outage refuses. |
| | The object's XXH3-128, stored in each extent of the manifest | Chosen. It adds about 20 bytes to each extent of a checkpoint. |
| The layout | One file of slots, with a stored index | About 100 bytes of memory for each 32 KiB, or 3 GB for 1 TB (calculated). A purge must overwrite slots. |
| | One sparse file for each object | Chosen. Memory holds a bitmap for each object, and a purge deletes files. Eviction is coarser: a hot block keeps its whole file. |
| Writing | When memory evicts a block | The hottest blocks are lost at a crash. It stays for `lazypage store`, which often has the object on the same disk. |
| | At each fetch and put | Chosen for S3. A full queue drops blocks, so it delays no request. |
| A purge | The leader tells the other nodes | A node that is down misses that. |
| | Each node compares its files with its replicas' state every 5 s | Chosen. It also removes the files of a discarded history, and of a shard that has moved. |

The list of block names and its refill are deleted. Only the chosen options were built.

## Results

In `benchmarks/cold-reads/measure_large_volume.py`, those 1,000 rows now need no GET after a restart. They took 0.5 to 1.7 s in six runs on a busy machine,
at opt-level 1. A rolling restart during a storage outage no longer stops commits (`replication/k20_remaining_halts`).

## Limits

- An object of release 0.3.0 or earlier has no hash, so its blocks do not survive a restart. Compaction replaces such objects.
- A node that is down keeps purged bytes until it runs again and has caught up.
- The effect of these writes on the latency of the log's fsync, on one disk, was not measured.

## Tests

`crates/layers/tests/disk_cache.rs` has damaged files, and two histories with one object name and length.
`storage/disk_cache_follows_restarts_purges_and_restores` does the same with a cluster, and purges a volume while a node is down.
