# Deleting objects safely

## Problem

Five kinds of object become garbage: the inputs of a compaction, the layers of a deleted volume, abandoned
upload chunks, uploads whose leader crashed before logging them, and old checkpoints. An object is shared by
many volumes. Deleting one too early loses data; leaders crash, pause and are deposed at any point.

## Options

- **Reference counts in the replicated state, with a logged delete queue.** This was the first plan. It needs
  a count update in every command that touches a manifest, a log entry to confirm each batch of deletes, and
  *still* a listing, because an upload that was never logged has no count. Not built.
- **A grace period** (delete what is unreferenced and older than some hours). Not built: a paused leader or a
  wrong clock turns it into data loss, and `gc` could not free anything at once.
- **Mark from a checkpoint, sweep by listing** (chosen). The checkpoint already holds every reference and the
  watermark. An object at or below the watermark that it does not refer to can never be referred to again, so
  the proof does not expire and the sweep needs no leadership, log entry or clock. One 15-line rule covers all
  five kinds. A store that resurrects a deleted object after an outage is covered too.

The cost is two listings for each sweep, 0.8 for each 1,000 commits on the hot volume against 1.7 puts, and a
pass over all extents for each checkpoint. Listings need every store, so while one is down deletion waits. That
costs only space. A long compaction holds the watermark down, and so delays the deletion of newer objects until
it ends.

A relocation, and the index of a staged commit, refer to old objects. The state machine accepts those only if
the volume refers to them at that moment: by induction they are then in every checkpoint that covers them.

## Readers

A read could pin its objects, but followers serve reads too, so a pin would have to be replicated. Instead a
read that finds an object missing waits until its own state no longer refers to it, and starts again. On the
leader, a reference that survives a read barrier is real loss, and is reported as `Corrupt` at once.

A view holds no tail or manifest, for the same reason: each call looks at the current state. A slow scan
therefore never keeps flushed pages in memory.

## The clock

A wall clock in each command, with the state taking the maximum, would let one wrong node expire every lease.
A median of the three nodes' clocks needs them in the Raft protocol, and fails when a bad time server reaches
two. The shard clock instead sums the leader's monotonic time in steps of at most 5 s. Its only error is to run
slow, during outages, and a late expiry is harmless.

Letting followers run the clock as well would lose less time in a failover. It was rejected on paper: a node
that is cut off while the other two are down for weeks returns with a clock weeks ahead, and would expire leases
that were taken minutes before.

## The lease limit

Every sync attempt makes a lease, so a device can make any number. Evicting its oldest would bound that, but the
oldest may belong to a clone or a restored backup, and P6 would break silently. The sync is refused instead, at
10,000 for a device name and volume. The limit is high because tools and tests share one token among many replicas.

## Leases that nobody released

Two tests on real processes sometimes found a snapshot leased that no device needed. They were first relaxed, on the
assumption that a retried sync simply leaves an extra lease. It should not: the retry releases the lease of the abandoned
attempt. But the abandoned request, or a hedged copy of any request, can be applied *after* that release. The device has
then forgotten the id, and the lease holds its snapshot for 45 days. A bad link makes that order common.

| Option | Verdict |
| --- | --- |
| Each sync names all leases to keep, and releases the device's others | Frees a clone's lease, which breaks P6 |
| Ids of (session, sequence), with a high-water mark for each session | The mark must outlive the session's last lease, so it needs a tombstone anyway |
| The leader remembers released ids in memory | Lost at a change of leader, which is when requests are retried |
| The state remembers them for 2 to 4 minutes, and refuses the late request | Built first. The transport retries a refused request unchanged until its timeout |
| **The same, and the late request takes no lease** | Taking and releasing now commute. It costs 10 B of checkpoint for each recent release |

The tests are as strict as at first again, and a new one replays old requests after their release. A lease is still left
to expire if its device is wiped, or loses power between a sync request and the next fsync of its state.

## Checks

`tests/replica/random_faults.rs` runs commits, staged commits, truncations, leases and reads on three replicas
with no retention, a flush and a checkpoint every 100 ms, forced collections, power loss, isolation, and an object
store that delays and fails 2% of its requests. Every page, version and summary is compared with a model; at the
end all volumes are deleted and no object may remain. A seed fixes the schedule, but not Raft's election timeouts.

About one run in 1,500 of 400 steps ended with no leader, for good. A leader had committed a checkpoint and swept the
previous one, and was cut off before its follower learned of the commit. That follower was elected, and offered the
third, lagging replica the last snapshot that it had *applied*: the deleted one. It could not apply the newer one without
that replica's acknowledgement. A leader now sends the newest snapshot that its log announces, which is always of committed
state. A deterministic test fails without this. With it, 6,400 runs passed on an 8-core VM.

Temporary mutations, each run against the shard's tests:

| Mutation | Caught by |
| --- | --- |
| Compaction ignores one lease | 7 tests, among them the random one; on real processes, the slow scan |
| The sweep ignores the watermark | The random test only |
| The sweep ignores generations | Both rebuild tests |
| The sweep ignores staged chunks | 2 staging tests |
| No base check | The base check's own test |
| A flush drops one outcome record | 2 tests |
| The tail ignores truncations | The truncation test and the random one |
| The wall clock decides expiries | 8 tests, but at first *not* the clock jump test |

The clock jump test had passed by accident: its leased snapshot was superseded after the jump, and so was
still retained as a recent one. It now supersedes the snapshot first, and catches the mutation.

## The cost of a requested collection

At first each `gc` call rewrote its whole volume, and wrote its own flush and checkpoint. On three 4-core VMs, the
6,000 calls in the setup of `morning.toml` took over 3 minutes and nearly filled the disks, although no snapshot had
expired. Checkpoints also succeeded each other faster than a lagging follower could load one. Now a volume without
garbage is not rewritten, nor is a large base with little, and concurrent calls share one checkpoint: in a test, 50
calls write at most 3. The setup was not timed again for these changes one by one.

Skipping merges exposed an error in the estimate. A layer that began with a staged commit's record took the page
count *before* that commit as its base, so after an import its writes seemed to overwrite nothing. A test on real
processes failed when the import and the next commit shared a flush.

## Space that did not return

The first run of the history benchmark, at scale 0.03, stored 257.9 MB with 300 leases and 257.8 MB with none.
The history was 7% of the volume, below the 22% at which the planner rewrites it. Three changes followed:

- Once a volume has no recent snapshot left, the garbage rule is also applied to the layers after its largest
  one. That rewrites at most the history, never the base.
- The garbage estimate assumes that a layer's snapshots hold equal shares. With 20 leases of which one held half
  of the bytes, its release freed nothing. One plan a day now assumes the worst case. Doing so in every plan would
  rewrite a volume whenever one of its devices syncs.
- A task whose input is lost was retried every second, and rewrote the intact inputs each time. It now waits 10
  minutes, while the newer layers of its volume go on merging.

## Checks after the log took deltas

With deltas in four of five inline pages, 400 further seeds of the random test passed. "Compaction ignores one lease" failed
7 of the shard's 13 collection and random tests, and the slow scan on real processes. Without the memory of released leases,
the test that replays old sync requests fails.
