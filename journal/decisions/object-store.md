# The object storage stand-in

## Problem
Nodes need durable object storage that runs anywhere: three copies, an acknowledgement at two fsyncs, verified ranged
reads, repair without an operator, and stores that come and go under load. It must stay small, and must not depend on the
nodes' Raft groups, whose checkpoints it holds.

## Decisions
Only the chosen options were built; the others were rejected by reasoning.

| Question | Options | Choice and reason |
| --- | --- | --- |
| Who replicates | A primary forwards; the client writes all three | The client. One hop, and a paused store is on nobody's path. It costs the node three times the bytes |
| Membership | A Raft group; an epoch in every configuration file; gossip | Gossip of last-writer-wins entries. No safety property needs agreement: the rendezvous order of two stores is the same in every view, and a reader searches all members |
| Repair | Each store lists all peers and pulls; each holder checks its placements and pushes | Push. A round costs a store two checks per own object, whatever the store count; pulling costs it a listing of the whole cluster |
| Tombstones | By name and durable; by name with timestamps; by put id, in memory | By put id. A tombstone by name can delete a later put of that name, and timestamps make that depend on clocks. Losing a tombstone only brings back garbage, which the shard's sweep lists and deletes again, so deletes need no fsync |
| Checksums | Per object; per 4 KiB block | Both. A ranged read verifies only its blocks (0.2% of space). The writer's whole-object hash covers the path to the disk, and identifies equal content |

Two rules of the first design were changed:
- **"Repair never deletes."** Taken literally, an added store never relieves the others, and every write that went around a
  dead store leaves a fourth copy for ever. A store now drops a *surplus* copy, but only after three stores that rank before
  it have read and verified theirs. The three highest-ranked holders can never satisfy that, whatever their views.
- **"Not found and listings need every placement."** One destroyed machine would stop garbage collection until an operator
  came. One store is now excused after `dead_timeout`: an acknowledged object has a second copy. The answer is wrong only
  if that second disk is lost as well, and then the object is unreadable either way.

## Mistakes found by reading the code again
- A queued put ignored its caller's cancellation, so that the third copy would always land. With a stuck disk the peer
  connection reached its byte limit, reconnected with a new budget, and the queue grew without bound. Queued requests now
  end with their call, and repair supplies the copy.
- A put that meets other content under its name must not try further stores: with more than three, two that lack the name
  would acknowledge a second content.

## Measurements
`cargo run --release -p lazypage-store --example store_throughput -- DIR`: three stores and the client in one process on an
idle 8-core VM, one disk, TLS and fsync, reads from the page cache. Range of three runs. "Paused" blocks every thread of
one store, with its sockets open.

| Operation | Healthy | One store paused |
| --- | --- | --- |
| Put 8 MiB, 4 at once | 297-336 MB/s | 245-246 MB/s |
| Put 64 KiB, 1 at once: p50; p99 | 3.8-4.4 ms; 6.1-6.9 ms | 3.7-5.0 ms; 6.6-8.3 ms |
| Get 4 KiB, 1 at once: p50; p99 | 0.35-0.44 ms; 0.60-0.82 ms | 0.41-0.46 ms; 0.76-0.83 ms |
| Get 4 KiB, 64 at once | 48,000-66,000/s | 43,000-49,000/s |
| Get 1 MiB, 8 at once | 2,300-2,800 MB/s | 2,000-2,300 MB/s |

The one disk takes all three copies, about 900 MB/s. With a store paused, a put waits for the slower of two instead of the
second fastest of three, and two stores serve the reads of three. The reads in that phase begin about 3 s after the pause,
when gossip has already noticed it; before that, a read that asks the paused store first waits 20 ms for its hedge.

## S3
The conformance suite passes against SeaweedFS 4.18. It first failed there with timeouts on the second put: a new master
stalls writes for over 10 s while it creates volumes. That is start-up of the test's server, which the set-up now waits out.

Three nodes also ran on it, once, from a cluster file with `[s3]`: `scale_out.toml --scale 0.01 --load-multiplier 3` in script
mode for 40 s, with a 2 MB cache, 2 s of retention and a checkpoint every 2 s. The run passed. One node made 3,085 gets, 94 puts
and 54 deletes, with no error.

## Not done
- A copy is repaired from one intact source. Three copies that are each corrupt in a different block stay readable by
  range, but are not merged.
- Start-up reads the header of every file. This was not measured with millions of objects.
- Objects are held in memory whole while they are written or repaired, hence the limit of 250 MiB.

## Memory
In a full-scale run, stores reached 2 to 4.9 GB and kept growing. A first guess, large imports, was wrong: importing 530 MB
left each at 70-80 MB. `morning.toml` at scale 0.02 did reproduce it, with 290-440 MB per store for 263 MB of objects, most of
it in huge pages. The allocator keeps buffers for each thread, and up to 96 disk threads took turns at every buffer size.
Purging at once changed little (290-395 MB); no huge pages gave 110-160 MB. With that, 24 disk threads and 64 KiB scrub
reads, it is 75-80 MB. Queued puts are now limited to 512 MiB per store, not 1 GiB per node. The full-scale run was not
repeated with these limits. The throughput benchmark was, but only on a busy machine: 184 MB/s of puts.

## The pace of background work
Scrubbing and repair each paused for 20 times the duration of their last pass. That is 5% of a core each, for ever, and the
scrub pushed all data through the page cache. The scrub now reads 4 MB/s, and a repair round that finds nothing pauses for
200 times its duration, or until the membership changes.

Copies had no limit but four at a time. When one of four machines was destroyed at 3,000 commits/s, the stores copied 6,300
objects at the moment when the nodes moved 24 replicas. The disks stalled, and six shards stopped for 4 to 9 s. Stores now
start 15 s later, and each sends at most 25 MB/s, or 47 small objects a second. The cost is a longer time with two copies:
about 11 minutes for each 16 GB that one store must send (calculated).

## Replacing every store
A test that adds three stores and removes the first three, on real processes under load, passed until it restarted the
nodes. Their files listed only the removed stores, and they keep no membership of their own. `cluster add` now adds a
store to the files of a local cluster's nodes. A deployed cluster has one file for all, which the operator edits anyway.

## Idle traffic
On 24 machines an idle store used 0.11 cores, and its port carried about 1,000 packets a second, more than Raft under load.
Gossip was the first suspect: every process asked every store twice a second. But that is only a third of it (calculated).
The rest were the keep-alives of five connections between each pair of machines, at two a second in each direction.
A process now asks four stores in 500 ms whatever their number, and a connection without calls sends a keep-alive every 30 s.
A dead store is noticed later, up to 7.5 s on 48 machines; until then a read that asks it first waits 20 ms for its hedge.
