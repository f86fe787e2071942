# One write-ahead log per node

## Problem
With a log per group, 24 groups need 24 fsyncs for what one could cover. A shared log must reclaim space although each group
truncates at its own pace, and must tell a torn write from corruption.

## Decisions
- **Our own log, not raft-engine.** The earlier spike measured them as equal (0.24 ms per lone 1 KiB write). Ours runs on a
  simulated disk and decides what corruption means.
- **One frame and one checksum per fsync.** Only the last frame can then be torn, so a valid frame after an invalid one proves
  corruption. With a checksum per record, a write whose sectors land out of order looks the same as corruption. The checksum
  covers the segment number and offset, so frame-like bytes inside a user's page are not taken for a frame.
- **Corruption is a rollback.** Replay stops at the bad frame, which leaves a state that the node once had, and recovery
  already makes that safe. The only extra is that such a log vouches for nobody. Discarding the whole log was simpler, but
  destroys the only copy on a single node.
- **Entries stay in memory.** They are needed only since the last checkpoint, which the shard bounds. There is no index and
  no read path.
- **Reclamation.** Each segment repeats all hard state, so a segment is needed only for its live entries. An idle group would
  pin old segments, so its entries are copied once the log exceeds 4 segments plus 3 times the live bytes, half a segment per
  rotation. Rewriting all groups at a threshold was rejected: 24 groups of 16 MiB would stall one fsync by 400 MB.
- **Every start copies the live state.** After a process crash, the page cache may hold bytes that were never synced, and
  after a failed fsync it may claim bytes that never will be. Reporting those to a recovering peer would be wrong.
- **A failed write is final.** The node exits; a retried fsync can succeed without the data.

## Not done
Pre-zeroed segments: the spike measured 0.24 ms against 0.33 ms per fsync, at the price of writing every byte twice. That is
0.09 ms in a wake of more than a second.
