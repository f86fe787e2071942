# The commit protocol and the sequencer

## Problem

Retries, hedges, clones and restored backups all deliver one write several times, to different leaders. Each write must
get one final outcome, while the leader chains thousands of commits per second on a head that is not yet durable.

## Finding duplicates

| Option | Verdict |
| --- | --- |
| The state machine looks up the id when it applies an entry | Records live in layers, and applying must not read object storage. |
| Keep 45 days of ids in memory | 3,000 commits/s make 11.7 billion ids (calculated). |
| Look up on the serial path | A lookup 500,000 commits back takes 55-83 µs warm and an object request cold. The serial budget is about 50 µs. |
| Look up in parallel, and check (LSN, hash) at apply | Wrong: a refusal does not move the LSN. A duplicate looked up before a `Conflict` was recorded would commit after it. |
| **The same, and check the count of outcome records too** | Chosen. A lookup says how many records it covered, the sequencer remembers the ids decided since, and the entry names the count. |

`StaleSnapshot` is not recorded, because a strict retry reuses its id on a new base. It is reported from applied state
only, with the head read before the lookup. An answer from the uncommitted head would not be final: the
rival commit can still be lost with its leader.

## The snapshot hash

The first idea was hash(previous, id, digest). A cloned device that runs the same SQL with `random()` then computes the
same hash for other pages, and would adopt its own pages as the snapshot. So the hash covers a sum of per-page XXH3-128
values, which chunks can compute separately.

## What went wrong

| Fault | Found by | Fix |
| --- | --- | --- |
| A staged commit named only the number of its chunks. A late chunk of an earlier attempt replaced one, and a mix of two attempts was acknowledged. | Independent review, then reproduced on real processes | The commit states its content digest. |
| SQLite jobs ran in tokio's blocking pool and waited for page reads, which need that pool. After any stall 512 jobs filled it for good. | Fault campaign, seed 2 | Separate pools for reads and for sequencers. |
| A chain of queued strict writes whose first was stale got `SnapshotNotFound` for the rest, since their bases were past the head. | `smoke.toml` in strict mode | A base past the head that follows a refusal is stale. Without a preceding refusal it stays a recorded `SnapshotNotFound`, because the head could still reach that LSN. |

## What a request says about its pages

The server could remember each device's resident set, but that is replicated state per device, and wrong for a restored
or cloned one. A request instead lists the pages that matter to it, grouped by the LSN at which they were verified. Sets
are coded as gaps and runs: about 3 bytes per scattered page, against up to 10 in Roaring's format (calculated from the
two layouts), on an uplink that takes 34 ms per KB.

## Duplicates of management requests

`CreateSnapshot` and `SetMinimumUserVersion` had neither a base check nor an id. Replaying a captured request showed that a delayed
duplicate named a snapshot again after its deletion, and lowered a minimum `user_version` from 3 back to 2.

| Option | Verdict |
| --- | --- |
| A version counter for each volume, which the request must match | After a lost reply, the client cannot tell its own change from another administrator's |
| Remember ids for two minutes, as for released leases | A paused node can hold a request for longer, and a refusal would not be final |
| **Remember each shard's last 16,384 ids with their results** | Chosen. It also replaced the client's guess about whether an existing name was its own |

`DeleteSnapshot` names the snapshot as it was listed instead. That also covers a request that timed out and was never applied.

Reading the other operations showed the same gap in the topology: a duplicate of `device restore` could undo a later revocation, and
one of `cluster drain` a later activation. The topology now holds the ids of its last 1,024 changes. It does not record refusals, so
the duplicate of a drain that was refused for lack of nodes can succeed once a node has joined.
