# Followers answer a busy volume's prefetches

## Problem

The largest database of `national.toml` needs over 4 cores of its leader. Syncs and fetches were 64% of its SQL runs, and the shard's two followers served none.
A follower could already serve a fetch at a snapshot that it had applied, but devices send every request to the leader.

## Options

| Option | Moves, of 5.5 runs per commit | Verdict |
| --- | --- | --- |
| Devices send fetches to followers | 0.83, and their QUIC traffic | Not built. It needs a second connection on a bad link, a new client, and every check on a state that may lag |
| Devices also sync on the leader, and then prefetch on a follower | 3.5 | Not built. Each sync gains a round trip |
| **The leader offloads the prefetch of a sync or a fetch** | 3.5 | Chosen. Every check stays on the leader, and devices of 0.4.0 gain too |
| The follower first applies the leader's whole log, and repeats the checks | The same | Not built. Each fetch would wait for a round of the log, which takes up to 64 ms. The leader instead lists the permitted bases of deltas |
| Stream the follower's frames | The same | Not built. After a failure in the middle, the leader could not take over |
| Also offload recordings | 0.66 more | Not built. They precede a write's turn, so the hop would delay commits |

## Method

The `largest` groups ran with 1 million rows, 500 continuous writers and 10 wakes per second, which offer about 315 commits/s. Three nodes had two cores each.
The figures are means over 25 s. **The machine was shared, at a load average of 120 to 260**, so a node got only about one core, and the simulator lagged by 20 ms to 6 s.
Counts repeat, but rates and latencies only show the direction. On such a machine all nodes are 100% busy, so a temporary patch took a node's own CPU time as its load.
*Off* is the same binary, with every load at 100%.

| Variant | Commits/s | Leader's SQL runs per commit | CPU time per commit, ms: leader; all nodes | Warm wakes complete | Calls that failed |
| --- | --- | --- | --- | --- | --- |
| 637217c7, two runs | 221; 247 | 5.7; 5.7 | 5.3; 6.6 and 5.5; 7.0 | 81%; 86% | |
| Off, alternating with the next row | 132; 136 | 5.9; 5.8 | 7.6; 9.7 and 7.0; 9.7 | 6%; 8% | |
| **On** | 221; 258 | 2.5; 1.9 | 4.0; 7.7 and 3.8; 6.9 | 42%; 98% | 0.8%; 0.5% |
| On, earlier | 314 | 2.2 | 3.6; 7.0 | 100% | 0.7% |
| On, with a follower paused for 10 s and the history check | 312 | 2.2 | 3.8; 6.5 | 100% | 1.0% |
| Every prefetch is offloaded | 319 | 1.7 | 3.7; 7.0 | 100% | Not counted |

The cost without overload is from one pair side by side, with 200 writers and four cores for each node:

| Variant | Commits/s | SQL runs per commit: leader; all nodes | CPU time per commit, ms: leader; all nodes | Reads of objects per commit |
| --- | --- | --- | --- | --- |
| Off | 145 | 5.2; 5.3 | 5.2; 6.5 | 1.2 |
| Every prefetch is offloaded | 127 | 1.7; 5.4 | 3.5; 7.2 | 12.4 |

So the leader loses two thirds of its SQL runs, but only a third of its CPU time. It keeps QUIC, the writes, the log and the flushes.
The cluster pays 11% more, with followers whose caches were still filling. That is why an idle leader and a small volume offload nothing.

## Wrong guesses

The first policy used the processors' utilization and the node's own measure of saturation. It offloaded nothing in a run with fetches of 4 s: the leader had got half of its cores,
and the queue was that of one volume's permits, which that measure omits. A node's load is now also 100% if 25 requests in a second wait 50 ms for a permit.

## Tests

- The simulation's `sql` workload with `--force-offload` passed 18 seeds, in which followers served 45,727 prefetches and 2,511 fell back to the leader.
- `faults.toml` at scale 0.4, with every prefetch offloaded, 18 process faults, constant garbage collection and a retention of 1 s, passed the history check. Followers served about 10,700 prefetches, and 440 fell back.
- `crates/cli/tests/end_to_end/offload.rs` covers access to history, revocation, purge, name reuse, restore and paused nodes.

## Left open

- The requests in flight when a follower stops wait 250 ms more. A hedge would have to merge two replies.
- A busy volume whose scripts mostly take over 250 ms is not offloaded.
- No test has a follower that is in contact, but has not applied the expiry of a delta's base.
