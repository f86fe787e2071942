# Page deltas in the log

## Problem
A job update changes about 230 bytes in 4 or 5 pages, and the log held those pages whole: 6 KB that the leader compressed
and sent twice, and that three replicas decrypted, checksummed, fsynced and kept in memory. On three 4-core VMs that was
11 KB of Raft traffic and 25 KB of log writes per commit.

## Options
| Option | Verdict |
| --- | --- |
| Whole pages | 6,628 B per commit on the hot volume, 5,976 B on the others. |
| Deltas against the tail, decoded when applied | 1,439 B and 3,248 B in a replay, but 105 and 61 µs on the apply path of each replica, which compresses the result again. A flush can also remove the base of a delta that is in flight. Measured, not built. |
| Deltas against the previous version, wherever it is, decoded only by a read or the flush | Chosen. Followers decode nothing, and the first write after a flush is a delta too. |
| LZ4 with a dictionary instead of zstd | Not tried. It would be a second delta format for an estimated 15 µs per commit. |

The executor has the base anyway, in its overlay. One version in 32, picked by the snapshot hash, is logged whole, so a read
applies 31 deltas on average without any per-page counter. A replica keeps what it has decoded, and the flush reuses that.
A delta counts as half a page towards the flush size and the backlog limit, which bounds that memory as before.

## Costs
- A read of a page in the tail may need its base from a layer, and compresses the result once.
- If object storage loses a base, that volume's later commits cannot be flushed. Its reads had already failed. The flush
  skips the volume, but its tail still counts towards the shard's backlog.
- No delta is logged while a staged commit is in the tail. That keeps every read to one lookup in the layers.
- `strict` commits still log whole pages; their rate is bounded by round trips.

## Gain
Deltas went in together with other changes to the sequencer, and bytes per commit were not counted again. On `scale_out.toml`
(local, one run each) zstd compression stayed at 3 to 4% of the nodes' CPU and only moved between threads, and the total per commit
differed by less than the machine's noise (2.5 and 2.4 ms). Loopback hides the network's share. On an overloaded hot volume, a
follower's CPU per commit was 226 to 347 µs before and 107 to 339 µs after, with all other changes of that period included.
