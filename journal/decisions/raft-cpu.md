# CPU cost of replication, and failover time

## Problem
At peak, a node has 4 ms of CPU per commit. The first host spent 1.4 ms per command over three nodes with an empty state
machine, and a tenth of a core per node when idle. The profile was flat: half kernel (thread wake-ups, fsync, TCP), and the
rest spread over Tokio's channels and openraft, whose entry passes through some twenty task switches. Cost follows the number
of entries and messages, not of bytes.

## Roofline
A 4 KiB command must be encrypted and decrypted twice, checksummed three times and copied about ten times: about 20 µs
(calculated). Each round adds three fsyncs and four TLS messages, whatever it carries. So the only way down is more commands
per entry and per round, which costs latency. A device is 300 ms away, so 10 ms is cheap.

## Measurements
`cargo run --release -p lazypage-consensus --example benchmark`: three hosts in one process, 4 threads each, 24 groups, real
fsync, mutual TLS, open loop at 3,000 commands/s of 4 KiB. An otherwise idle 8-core VM; the variants alternated, three runs
each. Commit `4ef718d` has the first five behind a switch.

| Variant, each alone | µs per command | Idle, % of a core per node | p50, ms |
| --- | --- | --- | --- |
| First version | 1,388 / 1,468 / 1,429 | 9.2 / 12.3 / 10.8 | 1.8 |
| Status task not woken by every message | 1,364 / 1,404 / 1,461 | 11.6 / 10.7 / 10.8 | 1.9 |
| Heartbeats of all groups at one instant | 1,241 / 1,444 / 1,414 | 4.6 / 5.2 / 5.8 | 1.8 |
| Commit notices wait 20 ms for the next entry | 1,223 / 1,282 / 1,218 | 7.9 / 12.2 / 11.9 | 1.8 |
| Entries submitted on a common 2 ms tick | 1,407 / 1,411 / 1,456 | 8.7 / 13.0 / 11.2 | 3.5 |
| All four | 1,195 / 1,217 / 1,250 | 5.3 / 4.9 / 4.6 | 3.5 |
| All four, 4 ms tick | 1,056 / 1,170 / 1,137 | 4.8 / 4.9 / 5.4 | 4.5 |
| **All four, tick of up to 16 ms by load (chosen)** | **693 / 617 / 592** | 5.3 / 5.0 / 5.0 | 11.1 |
| The same on one thread per host | 410 / 466 / 412 | 3.1 / 3.3 / 2.9 | 11.5 |

At 30,000 commands/s of 1 KiB, the cost fell from 203 and 209 µs to 95 µs (one run). At 100/s, the 2 ms tick left p50 at 1.8 ms.

- **Wrong guesses.** The status task made no measurable difference. A 2 ms tick gained nothing either: at 125 commands/s per
  group it merges almost no commands, and sharing fsyncs and network writes is not where the time goes.
- The period depends on the active groups and on the command rate, so a hot volume alone on its node keeps 2 ms, and a lone writer has none.
- A group that has 8 commands queued does not wait for the period. This was added after the hot volume fell behind in the large run
  (`results-scale-out.md`), and is not measured. It should not change the table above (2.4 commands per entry), but it raises the
  cost at 30,000/s, where entries held 20.
- Measurements on the shared development machine varied threefold and ranked the variants wrongly. Under contention, rounds take
  longer and batch by themselves, so a busy machine shows *less* CPU per command.
- End to end, the gain is not established. One run each on two different 3-machine clusters, `scale_out.toml` in script mode at
  1,620 commits/s, gave a p99 `wake_to_first_ack` of 1.50 s with the 16 ms limit and 2.15 s with 2 ms; at 940/s, 1.20 s and
  1.16 s. The machines differ too much to compare their CPU use.

The result is still 30 times the byte roofline.

## Second round
On three 4-core machines, thread wake-ups took 6% of the CPU, and every packet cost about 35 µs. The same benchmark at 7,000 commands/s of
2 KiB, which is near the peak load with its leases, on an idle 8-core VM. Three alternating runs; each row adds to the one above.

| Variant | µs per command | Idle, % of a core per node | p50 / p99, ms |
| --- | --- | --- | --- |
| Before | 217 / 201 / 194 | 3.2 to 3.5 | 10 to 11 / 22 to 41 |
| Replies in the batch's response; commit notices wait 100 ms; idle heartbeats every 200 ms; a command wakes the proposer only if it is the first or fills the batch (`--shared-runtime`) | 196 / 187 / 187 | 1.9 to 2.3 | 11 / 24 to 30 |
| **A thread of its own (chosen)** | 154 / 159 / 168 | 1.5 to 1.8 | 11 / 23 to 29 |
| **A period of 32 ms and a full batch of 32 (chosen above 60% CPU; `--busy`)** | 98 / 122 / 117 | 1.6 | 20 to 21 / 39 to 41 |

- The four changes of the second row were also run singly, but only on the shared development machine, where runs of one variant differed by
  up to 40%. There, only the idle cost showed a clear effect: the heartbeats and notices lowered it from 3.4 to 4.4% to 2.2 to 2.5%. That machine also showed *no*
  gain from the thread, in the benchmark or end to end, and it was nearly removed.
- The thread gains 16%, not the third that the first round suggested: that run had put the load generator and the inbound connections on the same thread too.
- Replies in the response turn four TCP messages per round into two, which loopback hardly charges for. The response waits at most 10 ms. If only
  connections *to* a leader are blocked, it now keeps its followers, and a reply that takes longer is lost and its append repeated.
- The long period depends on CPU and not on the rate, because it would halve the throughput of closed-loop writers near the cluster.
- A whole idle node with 24 shards uses 4.6 to 4.9% of a core, against 8 to 10% before (busy development machine, one run, with other changes).
- The leader keeps its log for up to 3 s after a checkpoint while a follower lacks it. Before, the follower outside the quorum was sent the
  snapshot even in a healthy cluster.

## Headroom left
The cost is still per entry, and flat: openraft's tasks and channels, and the fsync. The Raft thread takes 6.4% of the busy CPU on 24 machines.
A Raft library without tasks, driven by one loop for all groups, could remove most of that. `raft-engine.md` describes that replacement. The figures in this file are those of openraft.

## Failover
The same benchmark cuts off one node, and times the first commit of each group that it led. 120 group failovers: median 1.14 s,
longest 1.25 s. On the development machine at a load average of 100: 72 failovers, median 1.18 s, longest 1.29 s. No run on either
machine had a spurious election.

End to end, devices saw gaps of up to 1.96 s, which left no margin below 2 s. With elections after 0.95 to 1.1 s instead of 1.1 to 1.3 s, and the last idle
heartbeat up to 200 ms old, 72 failovers on the idle VM had a median of 0.91 s and a maximum of 1.10 s.

## A period of 64 ms
Above 60% CPU, a node with five or more active groups now collects commands for up to 64 ms, not 32. Switched on and off every second
(`node-runtime.md`) during `peak.toml` at scale 1, `script`, 2,398 commits/s on three 4-core machines, that saved 1.8 ± 0.9% of the nodes' CPU
and 2.3 ± 1.0% of the machines'. It adds 16 ms to the mean wait of a command there (calculated), so about 32 ms to a wake. Waits above QUIC's
acknowledgement delay of 60 ms cost a datagram, and waiting requests count towards connection shedding, so a longer period was not tried.

## Padding the log
An append changes the file's length, so its fsync commits ext4's journal too. A short append now adds 512 KiB of zeros, and the
following ones overwrite them. A cold node made 3,400 to 3,800 disk writes in the first 10 s at 1,900 commits/s. With padding it made
2,300 to 2,400 at a higher rate, but with other changes and perhaps a longer period, so the gain alone is not established.

## A period of 32 ms without load
With five or more active groups, 32 ms in place of 16 ms saved 4.7 ± 1.6% of the nodes' CPU at 3,000 commits/s. It was not adopted.
It adds 8 ms to each commit, and by calculation halves the rate of 64 sequential writers near the cluster. A busy node has 64 ms already.
