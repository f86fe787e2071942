# K126: a node with a stalled disk is never demoted

Status: fixed

**Found by** a model tester of replication and placement. Another node's restart then halted all shards.

**Cause.** A follower answers heartbeats without its disk, but its recovery report waits for an fsync.

**Fix.** A follower tells its leader how long its current write has taken, and that counts as silence for demotion. An
idle log syncs an empty frame every 2 s. A stalled node is not ready, and an idle leader steps down too.

**What failed.** The first empty frames did not advance the segment offset, which invalidated all later frames. The
existing restart tests caught it.

**Cost.** One fsync every 2 s on an idle node.

**Tests.** `replication/stalled_disk_and_rolling_restart`.
