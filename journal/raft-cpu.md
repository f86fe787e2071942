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

## Headroom left
- A thread of its own for consensus would save another third (last row). Loading a checkpoint must then move off that thread.
- The leader truncates its log as soon as a checkpoint commits. Under overload, a follower that is only a little behind must
  then load the checkpoint, and was seen to find it already replaced. Keeping the log for a few seconds would avoid that.

## Failover
The same benchmark cuts off one node, and times the first commit of each group that it led. 120 group failovers: median 1.14 s,
longest 1.25 s. On the development machine at a load average of 100: 72 failovers, median 1.18 s, longest 1.29 s. No run on either
machine had a spurious election.
