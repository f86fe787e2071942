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

## When and where to flush

A profile of three 4-core VMs at 1,650 commits/s showed three problems with flushes every 10 s on the main runtime:

- Puts were 12 KB of a commit's 25 KB of traffic between servers, and 18 KB of disk writes.
- All shards flushed in the same seconds, because they had all seen their first write at the same time. Every 30 s, with
  the checkpoints, the mean exchange went from 30 to 215 ms and requests were refused.
- On a saturated node, a flush yielded every 256 µs and then waited milliseconds for its turn. The hot volume's tail grew
  from 4 to 279 MB in 22 s, and commits stopped at the backlog limit.

A volume's commits rewrite the same few pages, and a flush stores only the newest version of each whole. So a longer
period writes less, and leaves fewer layers to merge. `scale_out.toml --scale 0.02 --shards 1` in script mode for 10
minutes, one run each; the counts do not depend on the machine's load:

| For each commit | Flushed | Compacted | Checkpoints | Puts per 1,000 |
| --- | --- | --- | --- | --- |
| Every 10 s | 3,052 B | 2,275 B | 176 B | 5.6 |
| **With each checkpoint, every 30 s** | 2,148 B | 783 B | 196 B | 1.1 |

Checkpoints flushed every 30 s already, so a rebuild loses no more than before. The cost is a tail three times as long.
A period of minutes would save more, but a rebuild would lose minutes.

Each shard's period now has its own phase, a multiple of the golden ratio. Random jitter was not tried: it spreads the
shards only after several periods, and the first ones after an idle night matter most.

The background loops run on two or more threads of their own. They are not given a lower priority: a flush holds the
state's read lock and the cache's locks, and one that starves stops all commits. These threads take 1.3% of the servers'
CPU in the first 95 s of `peak.toml --scale 0.05`. The phase and the threads were not measured by themselves.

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
