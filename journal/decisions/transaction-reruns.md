# Running an application's transaction again

## Problem
`retry` repeats SQL text, so it cannot help code that reads a value, computes, and writes. Such an application needed its own loop,
sync and backoff. A loop without backoff floods a busy row, and one with backoff starves the devices on slow links. The browser had no
interactive transaction at all.

## When to reserve
A `strict` attempt reserves after its first loss, as `retry` does ([hot-volume](hot-volume.md)). For `checked`, the question was open.
A reservation delays the writers of all rows, and [write-retries](write-retries.md) had rejected it for SQL text.

Each device is a Python thread that increments one row with `run_transaction`, and thinks for an exponential time between calls. Fast links
have a 40 ms round trip, and slow ones 300 ms. Ten further devices write rows of their own. Each run takes 25 s, on a busy 32-core machine,
with a build at `opt-level = 1`. The cells have the worst of three runs. In every run, the sum of the rows equalled the successful calls.

One row, 15 fast and 5 slow devices, which together try 40 calls a second:

| Reserve after loss | Commits: fast; slow | Failed calls | p99, s: fast; slow; other rows |
| --- | --- | --- | --- |
| Never: backoff alone, 10 attempts | 356; 4 | 20 | 6.5; 23.2; 0.07 |
| 6 | 327; 15 | 0 | 5.2; 12.1; 0.35 |
| **3 (chosen)** | 265; 37 | 0 | 2.4; 4.5; 0.36 |
| 2 | 209; 43 | 0 | 2.7; 3.8; 0.37 |
| 1 | 186; 47 | 0 | 2.7; 3.1; 0.36 |

Eight rows, 24 fast and 8 slow devices, 32 calls a second:

| Reserve after loss | Commits: fast; slow | Failed calls | p99, s: fast; slow; other rows |
| --- | --- | --- | --- |
| Never | 566; 75 | 0 | 0.5; 16.2; 0.07 |
| **3 (chosen)** | 539; 107 | 0 | 1.1; 3.6; 0.36 |
| 2 | 508; 91 | 0 | 2.3; 3.5; 0.38 |
| 1 | 378; 109 | 0 | 2.8; 3.5; 0.38 |

With one row at 5 calls a second, the slow devices' p99 was 21.7 s without reservations, 3.5 s after three losses, and 1.6 s after one.

The guess was that reservations would halt the other rows, and that backoff alone should be kept. That was wrong at this size. Waiting
writes run between two reservations, so they lose one round trip of the slowest holder. The real cost is that all contended rows share one queue:
with eight rows, reserving at once loses a quarter of the commits. Hundreds of contending devices were not measured.

## One replica, several transactions
The first version released the writer lock at the commit, as `begin_write` does. The next thread then read an attempt that was still in
flight, and got `Blocked` when that was refused.

| Option | Result |
| --- | --- |
| Run again after `Blocked` | Not built. `Blocked` also stops a write that names the rowid of a refused insert, which a closure can have captured |
| Hold the lock until the outcome | Not built. Every `queue_script` would wait for the network |
| **An attempt waits for the outcome of the previous attempt** | Chosen. A replica commits one such transaction per round trip |

## Tabs
The callback runs in a tab, and its statements in the owner's worker. A tab can stall for ever.

| Option | Result |
| --- | --- |
| Keep no state, and replay the earlier statements with each new one | Not built. It takes quadratic time, and must repeat rowids and random values |
| Hold no lock, and fail the commit if the outbox has changed | Not built. Concurrent transactions of one replica would keep refusing each other |
| **Hold the lock, but let another writer take it after 1 s** | Chosen. The time doubles with each attempt, so a slow callback finishes |

The commit is a write call with the attempt's id. So the existing rules for a change of owner apply it at most once.

## Ids
The attempts use the ids of `retry_write`: the same id after `StaleSnapshot`, and a derived one after a recorded refusal. If a copy of the
replica retries a refused attempt, only one of the two commits.

## Under faults
Eight threads on four replicas incremented one row for 45 s, in both modes, while the leader was killed or paused six times. Two runs had
2,924 and 2,856 commits. Each returned value was logged once, the values had no gap, and the 7 calls that timed out had applied nothing.
