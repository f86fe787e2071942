# The syncs that follow a write

## Problem
A commit on the largest volume of `national.toml` took 5.3 SQL runs, where about 1.6 are needed. Half of them were the learned queries of syncs.
A device that writes and reads synced after every third write, for three reasons:

| Reason | Syncs per commit of a continuous writer |
| --- | --- |
| The write has skipped an index leaf, and a read needs that leaf | 0.13 |
| The write has run, but lacks the values of a parent row | 0.10 |
| The write lacks a page that it reads | 0.08 |

A sync also takes a lease, which is a log entry on three nodes, and invalidates most of the device's leaves.

## Method
One node with temporary counters and switches, in `checked` mode on the bad link. *Largest* is the `largest` groups with 500,000 rows, 250 continuous
writers and 202 wakes in 45 s, or 6,350 commits. *Customers* is the `customers` groups with 800 wakes on 100 databases in 26 s, or 2,880 commits.
The machine's load average was 100 to 250 on 32 cores. Counts repeat within 1% while the simulator's p99 lag is below 250 ms, and were up to 6% higher
with a lag above 1 s, which * marks. Each row is one run. Latencies are not comparable.

## Each change by itself
| Largest, per commit | SQL runs | Requests | Syncs | Conflict rate | Node CPU, s |
| --- | --- | --- | --- | --- | --- |
| Before | 5.29 | 1.66 | 0.38 | 2.3% | |
| Side by side: before* | 5.60 | 1.78 | 0.38 | 2.6% | 40.9 |
| **A write without its parent rows*** | 4.86 | 1.74 | 0.30 | 2.5% | 37.5 |
| Side by side: with that change, and batched prefetch scripts | 4.72 | 1.75 | 0.31 | 2.5% | 34.7 |
| Also a fetch that completes the view (removed) | 4.26 | 1.62 | 0.23 | 3.0% | 31.6 |

| Customers, per commit | SQL runs | Requests | Syncs | KB down per wake |
| --- | --- | --- | --- | --- |
| Before | 3.44 | 1.44 | 0.46 | 25.3 |
| A write without its parent rows* | 3.32 | 1.41 | 0.43 | 27.4 |
| Also a fetch that completes the view* (removed) | 2.97 | 1.41 | 0.34 | 26.6 |

The customers' CPU times, 9.1 to 10.6 s, did not come from side-by-side runs and show no gain. Their view's fetch replays 1.8 writes of 350 µs and saves
5.6 queries of 100 µs, so it saves only the lease there.

## A write without its parent rows
The device records the values of each row that a new foreign key names. They are compared only if that rowid may have been reused.

| Option | Verdict |
| --- | --- |
| Send the write as recorded, without those values | A `REPLACE` of the parent with equal values becomes a conflict. Rejected |
| The device retries after that conflict | The refusal is recorded, and has blocked later writes. Not built |
| The node reads the parent on the device's snapshot when it needs it | The device may have released that snapshot, and a node of 0.4.0 would refuse the write. Not built |
| **The request stays as it was, and both sides skip work** | Chosen |

The request still asks for a recording, and has its prelude. The node first runs the write on the head, and records it only if that run fails.
The device sends no sync with it. A read replays the write and compares the changes with those of the commit, as for any write without an exact run.
So the device's flag affects only speed, and is not stored. A third such write on one snapshot carries a sync, since each has a longer prelude.

## A fetch that completes the view
A read that reaches a skipped leaf syncs. The commit "Complete a partial view by one fetch instead of a sync" made it send one fetch, with the device's unsynced writes as the prelude and itself as the script.
If the view is still partial, or the fetch fails, it syncs as before. An earlier trial fetched each write's pages and then the read's, and gained 6% of the runs.
The cost is an older snapshot: a fifth more conflicts for the continuous writers.

**The next commit removes it,** because two seeds of the simulation failed with it. Both failures were later reproduced without it: they are older bugs.
Any change to the requests gives each seed another history. The fetch has not been added again.

| Workload, seed | Cause |
| --- | --- |
| `shared-tokens`, 20 of 48 | [K811](../bugs/bug-k811-rolled-back-delete-hides-origin-of-token-row.md), a false conflict after a rolled-back DELETE. The R*Tree, the supplied id and the staged value were wrong guesses |
| `resolutions`, 13 of 24 | [K812](../bugs/bug-k812-theirs-drops-unlisted-columns-of-reinserted-row.md): `theirs` dropped an unlisted column of a row that was deleted and inserted again |

## Options that were not adopted
| Option | Result |
| --- | --- |
| A fetch's pages count as recently used, so that later requests declare them | Only 4% of the received pages were resident. 4.73 runs against 4.47, both* |
| A sync refreshes up to 48 changed pages, not 12 | Customers' fetches fell from 0.21 to 0.06 per commit, and deltas rose from 5.8 to 12. The simulator lagged by 10 s, so the run is invalid. Worth repeating |
| A sync that no call has requested runs fewer learned queries | Not built. A query that has worked offline would stop working after a write |

## What remains
Of the largest volume's 4.72 runs, 1 is on the head, 0.79 replay a prelude on an old snapshot, 2.3 are learned queries, and the rest are fetched reads and recordings.
A replay takes 400 µs in the worker, and a learned query 80 µs, so the replays are now the largest part. A customer's first sync alone is 1.9 runs per commit.

79% of the customers' queued wakes have a refusal. The backlog is 40 commits of about 11 technicians, so it has usually changed the device's own jobs.
That is by the workload's definition; the conflicts were not compared row by row. The first acknowledgement then takes two round trips.

## The p99 of `morning.toml`
One run at scale 0.03 had 1,200 wakes and a lag of 4 ms. Its 12 slowest wakes were:

| Wakes | Where the time went |
| --- | --- |
| 3 continuous writers | Their first write is issued 0.9 to 1.3 s after the first read |
| 5 warm devices of the largest volume | Three round trips, of which the sync took 550 to 600 ms. The group's median was 1,152 ms |
| 3 warm devices of small volumes | One request took 1.15 to 1.41 s, which is QUIC's probe timeout |
| 1 cold device | Its first read took 788 ms |

At scale 1, the continuous writers alone are a third of the slowest 1%. The largest volume's warm devices are 4% of all, with a median of 1,243 ms, so
a p99 of 1.3 s needs about 100 ms less for them. Their sync waits for the pages of all learned queries, under QUIC's limit of three times the received bytes.
That was not changed.

A lost datagram and its copy are repeated after one round trip. But any datagram from the peer cancelled that repeat, also the peer's own repeat of its
request. The loss then cost the probe timeout. Now only an acknowledgement cancels the first repeat. This was found by reading, and its gain is not measured:
two losses hit 0.08% of the requests, by calculation. A packet trace was spoiled by the machine's load.
