# The shard's log, flushes and checkpoints

Figures are in full, with their commands, in `results-storage.md`.

## Checkpoints of a large shard

The state must be captured between two commands, and may hold 60,000 volumes and 400,000 leases.

- **Serialize under the lock.** Not built: at 30 MB it would stop commits for about 100 ms (estimated).
- **Incremental checkpoints**, one object for the changed volumes. Not built: a sweep would need the whole
  chain, and at 24 shards or more a real shard's checkpoint is under 1 MB.
- **Copy on write by volume** (chosen). The capture clones one pointer for each volume, and a volume is copied
  at its next change. Encoding runs off the apply path and yields between volumes.

The cost of writing everything is bounded by two rules: the log may reach four times the checkpoint's size, and
timed checkpoints are limited to 128 KiB/s. With all 60,000 volumes in one shard, that is one every 4 minutes. At
peak load checkpoints are 90 of the 5,480 bytes written for each commit.

A flush comes first, so a checkpoint holds few pages. Otherwise it would store the tail, 4 MiB on average, a second
time for every 16 MiB of log.

## Expiry without timers

An idle volume must cost no CPU. Each volume has one entry in a sorted set of deadlines, which every command
checks in constant time. The 15-minute floor is a queue of at most 17 (deadline, LSN) steps whatever the commit
rate, and lease deadlines are rounded to 1/256 of their duration, so that one scan of a volume's leases expires a
batch. An hourly snapshot is made by the first commit of the hour, not by a timer.

## Summaries after a forced merge

`lazypage gc` merges the import and its history into one layer. On the 20 GB volume, a summary then took 31 to 33 ms
instead of 6 to 13 ms (busy machine), against a target of 10 ms. It had been measured only with the import in a layer
of its own. In the merged layer nearly every index block has a changed page, so the scan read 4.9 million entries to
find 100,000.

The reader now condenses each group of 256 index blocks into the entries that are newer than the group's oldest
version, and caches that. The stored format is unchanged. The same summaries then took 3 to 6 ms, on a quiet VM;
the quiet machine explains part of that, since the two-layer case fell from 7-13 ms to 4-5 ms as well.
