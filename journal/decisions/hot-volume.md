# 300 writers on one volume

All figures are from 8-core VMs (AMD EPYC; single-thread speed differs by up to 2x between them), release builds, three
replicas, fsync and TLS. Each is one run unless a range is given. The targets are in
[results-hot-volume.md](../results/results-hot-volume.md).

## Re-execution against page-level validation
A cheaper server would accept a device's pages whenever nothing that it read has changed since its snapshot.
`cargo run --release -p lazypage-sim --example serial_path -- benchmarks/workloads/saturation.toml` traces 5,000 job
updates of 300 devices and applies that rule. Changes to the header page are ignored, in the rule's favour.

| Commits since the device's snapshot | Read a changed page (refused by validation) | Write a changed page (not even mergeable) |
| --- | --- | --- |
| 1 | 100.0% | 97.7% |
| 10 | 100.0% | 99.0% |
| 120 (one bad-link round trip at 400/s) | 100.0% | 100.0% |

Every update appends to `job_event`, so validation is `strict` mode with more bookkeeping. It was measured on traces and
not built into the server. Re-execution refuses no write in `script` mode, and none of `hot_own_jobs.toml` in `checked`.

## Reservations against jittered backoff
`strict_100ms.toml`: 300 writers on disjoint rows offer 30 commits/s for 120 s, and the limit is 10/s. The backoff is
full jitter from 100 ms, doubling (`--max-backoff-ms`).

| Policy | Commits/s | Attempts per commit | Worst device's completion | p99 to first commit | KB up per device |
| --- | --- | --- | --- | --- | --- |
| Backoff up to 2 s | 8.8 | 27.9 | 0 | never | 446 |
| Backoff up to 30 s | 8.1 | 8.7 | 0 | never | 122 |
| Reservation after a stale attempt | 8.9 | 2.75 | 0.13 | 76 s | 49 |
| Reservation first, once contended (chosen) | 8.6 | 1.28 | 0.11 | 77 s | 73 |

The guess was that backoff would lose throughput. It does not: some writer always wins a round. It loses fairness and
bandwidth. Reservations do not raise the limit of one commit per round trip; they share it out.

With a reservation only after a refusal, the first attempt under contention is always wasted, so 2.0 was the floor, and
each wait longer than the 30 s timeout added another. The client now remembers whether its last retry needed the
reservation, and then asks for it first. A wrong prediction costs one round trip, once. With no network delay, that
alone took attempts from 2.12 to 1.13, and left the rate about the same (73 and 68 commits/s). It has a cost: at
100 ms the rate fell from 8.9 to 8.6/s, and bytes per device rose by half; why was not examined.

## Why strict mode stays far below 400 commits/s without network delay
One cycle, from the timestamps of the devices' frames, with everything on one busy 32-core machine:

| Step | Time |
| --- | --- |
| The holder's request, until the next grant | 2.3 ms |
| Its commit and the next holder's lease become durable | 3.5 ms |
| The next holder's scripts are traced, and its deltas compressed and sent | 3.3 ms |
| That device runs its SQL and builds its commit | 1.0 ms |

400/s allows 2.5 ms. Uncommitted pages must reach no device, so each cycle contains one durable replication, which alone
caps this machine at about 290/s. Not tried: tracing against the leader's overlay while the log is written, and holding
the pages back until it is durable. That would overlap the two middle steps and give about 150/s.

## Saturation, and a collapse
The roofline is the same transactions in memory, one after another (`serial_path`, three VMs):

| | VM 1 | VM 2 | VM 3 |
| --- | --- | --- | --- |
| Plain SQLite | 43,098/s | 78,924/s | 54,696/s |
| The executor's connection, with sandbox, verification and dirty pages | 28,135/s | 58,047/s | 43,447/s |

The first figure for plain SQLite, 5,500/s, was wrong: a commit to `:memory:` scans the whole page cache. Repeated
preparation was the first guess, and explained little. The benchmark now uses the `memdb` VFS.

`saturation.toml` sustained the 6,000/s that it offers, but at 9,000/s the volume fell to about 200/s within four seconds.
Each pipelined write was its own request, which named its predecessor. The profile showed every decision waking all such
waiters. From the code, admission then drops the oldest request, and its successors hold their permits for 5 s while they
wait for it. Three changes went in together, so their separate gains are not known:

- A device has at most four uploads in flight. Later writes share the next one, so requests grow as the volume gets busy.
- A decision wakes only the waiters of that write.
- When more than 32 writes wait for a predecessor, new waiters give up after 0.5 s.

| Offered | Before: commits/s | After |
| --- | --- | --- |
| 9,000/s | 1,022 | 5,217 |
| 12,000/s | 1,376 | 5,283 |
| 18,000/s | 931 | 4,505 |

Overload is still uneven: some devices get nothing for the whole 20 s, and at 18,000/s single seconds have no commit.

The ceiling of 6,000 to 8,000/s is a tenth of plain SQLite on the same VM, and the serial path is not the limit: it had
13% of the leader's samples. The rest is spread over compressing five whole pages per commit, allocation, the log, outcome
lookups and QUIC.

## The stalls, and three more collapses
Local figures here are from six cores of a shared machine, which also ran the simulator and all six servers. Its speed varied by a
third between runs, and `saturation.toml` overloads it about twice. They show causes, not capacity.

**The flush starved.** `lazypage_shard_unflushed_bytes` rose steadily from 4 to 279 MB in 22 s. At the backlog limit the volume refused
writes, and each refusal also ended its sequencer. Checkpoints then carried a 92 MB tail. The flush was a task that yielded every
0.25 ms, and on a busy runtime each yield waits for milliseconds. On threads of its own, the tail stayed below 57 MB in the same load.
The guess had been that its delta encoding was too slow; cheaper log entries alone still reached 273 MB. The engine now proposes
entries itself, so a full backlog refuses one write and leaves the sequencer running. One gap that looked like a stall was not:
with `--duration-s` above the workload's `awake_s`, the devices' links go down.

**Permits.** A write held its admission permit while it waited for the sequencer or for its predecessor, so 3,000 writers filled the
volume's share with waiters. It now gives the permit up. The sequencer bounds queued writes and waiters at 4,096 each.

**Resends.** That alone made overload *worse*: admission had been limiting the queue by accident. Each write of an exchange queues
anew, so a long batch took seconds. The device heard nothing and hedged it to another node, which forwarded it to the same leader.
The batch behind it gave up on its predecessor after 5 s, and was sent again in full.

| `saturation.toml`, local | Commits/s, each run | Writes answered as undecided | Worst device's completion |
| --- | --- | --- | --- |
| Before all changes in this section | 2,023; 2,502; 2,147 | not counted | 0.00 (first run) |
| Waiting without a permit | 913 | 436,001 | 0.01 |
| and outcomes sent while later writes queue | 1,334; 1,623 | 347,155; 222,621 | 0.16; 0.20 |
| and no timeout for a queued predecessor, and `Progress` frames that defer the hedge | 2,884; 2,176; 2,745; 3,513 | 35 and 0, where counted | 0.40 (first run) |

The last two changes were not measured apart. Only the second and third runs of the first and last rows alternated, and their
ranges overlap, so the gain in rate over the first row is shown only by the VMs ([results-hot-volume.md](../results/results-hot-volume.md)).

**Outcome lookups grew with time.** A write searches the outcome filters from its creation LSN on, one per 8,192 commits. A `script`
writer that never reads never syncs, so that LSN stayed at its wake. On a VM's leader the search reached about 6% of the CPU within
a minute. The creation LSN is now the latest acknowledged commit.

What remains on the leader is flat: 45% async workers (QUIC, system calls, allocation, compressing replies), 21% the serial path,
16% flush and compaction, 9% Raft and 5% prefetches. zstd is a fifth in all, since each changed page is delta-encoded twice: forwards
for the [log](log-deltas.md) and backwards for its layer. A symmetric delta format would save one of them; it was not tried.
