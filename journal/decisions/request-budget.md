# A request budget for quiet shards

## Problem

A shard flushed 2 s after its last write, wrote a checkpoint a second later, and swept after each checkpoint: 2 PUTs and 3 LISTs for one wake.
A busy shard shares those among many commits, so the bill grew with the number of shards. At 200 wakes/s and $5 for a million requests,
release 0.3.0 cost $1,294 a month with 240 shards, and $4,698 with 800. The target for 800 was a fifth of that, $940, or 72 requests/s.

## Options

Only the chosen one was built. The others' figures are calculated for 800 active shards.

| Option | Verdict |
| --- | --- |
| Remove the idle steps | A flush, a checkpoint and a sweep every 30 s are still 133 requests/s. A small cluster would lose its checkpoint 3 s after a change, for no saving |
| A checkpoint every 5 minutes | 13 requests/s, but a rebuild would lose 5 minutes of commits in place of 30 s |
| A budget for each shard | The bill follows the shard count again |
| Sweep from logged garbage | It saves two of a sweep's three listings. The third confirms the owner, and must precede every deletion. Sweeping less often saves all three, and adds no replicated state |
| **A budget for each node, and steps by size and age without it** | Chosen |

Without budget, a checkpoint is still written within 30 s, and holds up to 256 KiB of unflushed writes itself. A rebuild could already read those.
A flush waits for its 60 s, and a sweep for 10 minutes or 64 MiB of garbage. A purge suspends the budget for its shard, so erasure is as prompt as before.
`lazypage store` bills no request, and has no budget.

## Result

`benchmarks/cold-reads/measure_s3_cost.py` with 800 shards, 2,000 volumes and 200 wakes/s. This is a run of 121 s, with six machines on one busy host. A second gave the same price.

| Requests/s | |
| --- | --- |
| Checkpoint puts | 24.5 |
| Layer puts | 11.1 |
| Listings, of which the nodes' polls are 3 | 4.0 |
| Gets | 28.5 |
| **A month** | **$543** |

The run is shorter than the sweep delay, and than the time until most volumes need a merge. One sweep of each shard in 10 minutes adds $52. One merge
for each flush, the worst case, would add $144. So a long run should cost $600 to $740 (calculated). The three changes were not measured one by one.

## The backup's lag

There is no trade-off: a [backup](backup.md) captures the applied state, and does not wait for a flush or a checkpoint. A longer tail only makes its
states larger. The trade-off is with a rebuild. On a quiet shard it lost about 3 s of commits, and can now lose the documented 30 s.

## What remains

Checkpoints are now 60% of the bill, and still follow the number of active shards, at $0.43 a month for each. `checkpoint_interval` trades that against
a rebuild's loss. One object for the checkpoints of all a node's shards would remove it, but that object would have several owners.

A shard with 20,000 objects lists 20 pages for each 64 MiB of garbage. Logged garbage is the remedy if that ever matters.
