# K651: on slow links between nodes, a large commit never commits and deposes every leader

Status: fixed

**Found by** an independent test of the core, with a proxy that limits the rate of each connection between nodes.

**How it shows.** The links carry 20 Mbit/s, without loss or delay. One write of 4 MB ends in `Unavailable` after 25 s, and causes
58 to 64 elections in the four groups. Ten writes of 400 KB commit in 1.8 s, without an election. Writes to other volumes, also on
other shards, wait about 1 s at each attempt. All nodes stay ready. By reading, a queued write repeats this at each sync.

| Rate | Writes | Result |
| --- | --- | --- |
| 12 MB/s | Three of 3.5 MB | Committed, no election |
| 4.2 MB/s | One of 3.5 MB | Committed, 3 elections |
| 4.2 MB/s | Four of 4 MB | None in 30 s, 80 elections |
| 3 MB/s or less | One of 4 MB | None in 30 s, about 65 elections |
| 1.25 MB/s, only to and from the leader | One of 3.5 MB | Committed by the next leader |

**Promise.** P5.2: a shard serves with two of its three nodes. `HostConfig::get_transfer_timeout` allows for a link of 4 MiB/s.
No answer is wrong.

**Cause.** One batch per peer is in flight (`crates/consensus/src/link.rs`), and it holds the heartbeats of all groups. An entry is
never split, so a batch can have over 4 MiB. If it takes more than 0.8 s, the leader hears no reply and steps down in every group
(`QUORUM_TIMEOUT_TICKS`). The followers campaign after about 1 s, and refuse the entry when it arrives. The client's retry repeats that.

**Fix.** Once a batch with 32 KiB of entries has been in flight for one heartbeat interval, heartbeats, votes and replies bypass it
on a second connection. Those heartbeats name no previous entry, so they need no order. They continue until the main connection
answers, also after the batch's timeout: the transport never drops a part of a frame, so the entry still arrives. They end when it
would have arrived at 64 KiB/s, so a leader whose entries do not arrive is replaced. The messages are those of 0.4.0.

**Rejected.** Entries in parts need a new message and a buffer on the follower, and would not work before the upgrade has finished.
All heartbeats on their own connection would double the packets of an idle cluster, and hide a main connection that has failed.

**Cost.** A second connection between two nodes, from their first slow batch on. The entries of other shards still wait behind the large one.

**Tests.** `replication/large_commit_on_slow_links_never_commits`, and that in `crates/consensus/src/link/heartbeat_lane.rs`.
