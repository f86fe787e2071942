# K935: a leader whose large batches are lost keeps its shards

Status: fixed. It was a regression of the fix of [K651](bug-k651-large-commit-on-slow-links.md), and in no release.

**Found by** an independent test of that fix, with a proxy that stops a stream at its first burst above 9,000 bytes, as a wrong MTU does.

**How it shows.** After one commit of 1 MB, no write of the shard committed, and no election started, for over 140 s. On 0.4.0 it took under 1.5 s (P5.2).

**Cause.** The silent connection is closed after 4 s. The next one answered the small probe, which ended the heartbeat lane's period.
The repeated batch then started a new period, so the followers never missed a heartbeat.

**Fix.** A batch gets no heartbeat lane if the follower has reported that it lacks entries which this leader has sent in this term.
After a large batch has failed, the next ones have no entries until the main connection answers. Otherwise new writes would block each new connection before that report.

**Rejected.** To end the lane when a call fails with a disconnection: a connection can close between two calls. To suspend the lane until a large batch is answered:
on a slow link that answer always comes after the timeout, so one reset would bring K651 back for good.

**Cost.** Such a leader is replaced only after its connection has closed, and again each time that it gets the shard back.
On slow links, a connection that is reset during a large batch can cause one election.
If only the leader's uplink is slow, a large commit blocks the shard for up to 16 s per MiB: at 30 KB/s, 1 MB took 16 s, against 1.3 s on 0.4.0, which elects another leader.
A leader cannot tell that from a cluster in which all links are slow.

**Tests.** `replication/leader_that_loses_large_packets_halts_shard`, `entries_wait_for_a_main_response_after_a_large_batch_has_failed`.
