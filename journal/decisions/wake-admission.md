# Wakes and fetches in overload

## Problem

At full size, 1.4% of the wakes of the largest database of `national.toml` completed. Its leader held 1,200 requests, and a fetch took 1.9 s.
A volume deferred writes but never fetches, so each of a wake's eight dependent requests waited behind the devices that stay awake.

One node reproduces that. 500 devices of `national.toml`'s kind stay awake on one volume, and others wake. The node and its store have a quota of half a core.
The machine had a load average of 100 to 240, and the same work took up to 30% more CPU time on one core than on another. So the counts are more exact than the rates.

| 3842cda2, one run each | 85 commits/s offered | 300 offered |
| --- | --- | --- |
| Commits per CPU second | 160 | 91 |
| Wakes complete | 96% | 1% |
| SQL runs per commit | 7.7 | 7.9 |
| Fetches per commit, and their mean time | 0.5, 0.3 s | 1.7, 5.8 s |
| CPU time per commit, ms: QUIC; request threads; SQL workers | 1.1; 2.3; 2.0 | 3.3; 4.1; 2.6 |

**The wrong guess was that SQL grows.** It hardly does. A request that waits in the node sends progress and keep-alive frames, which are acknowledged,
and all 500 devices had one waiting. Reads also went on while writes were deferred.

## Design

- **A wake is admitted or refused as a whole** (`volume_wakes.rs`). It has a backlog limit of its own, a budget of 32 requests, and at most one start in 30 s.
- **Wakes get three of four permits.** A fixed slack for other requests was rejected, since it leaves the shares to the lengths of the queues.
- **A CPU-bound volume defers fetches that run SQL.** A fetch that waits for storage is no sign of overload, so the signal is the queue for permits.
  This replaces the slack of [prelude-cache.md](prelude-cache.md).
- **A deferred device returns with a quantum** of 12 requests, whose last 4 are for writes.

No message changed. By its source, a device of 0.4.0 already repeats a fetch after `Overloaded`.

## Options

300 commits/s offered, one run each. Each row includes the earlier ones. The runs were not simultaneous, and the capacity was 160 to 163 commits per CPU second.
The priority of wakes and the deferral of fetches were not measured apart.

| Option | Commits per CPU second | Deferrals per commit | Wakes complete |
| --- | --- | --- | --- |
| Unchanged | 91 | 0.9 | 1% |
| Wakes first, and fetches deferred at 0.5 s | 123 | 2.2 | 70% |
| A quantum of 8 requests within 3 s | 133 | 1.2 | 70% |
| A limit of 0.25 s, a bound on admitted wakes, and 16 requests within 4 s | 138 | 0.7 | 76% |
| 12 requests without that time limit, and delays up to 15 s | 121 | 0.9 | 80% |
| **Quanta lengthen the delays only up to 8 s** | 151 | 0.7 | 78% |

The devices that stay awake all connect in the first 4 s, and a node cannot tell them from wakes. The failed wakes are about those of the next 10 s.

A quantum that a timer ended often had no commit, and a device then waited for three or four due times. So the limit of a quantum's reads now doubles with each deferral.
The limit of 0.25 s first applied whenever the volume was CPU-bound. At its capacity, the volume then deferred 0.4 requests per commit, where the old code deferred none.

## Results

`overload.py` with 500 writers and intervals of 25 s, under that quota. Old and new ran side by side, except in the first `recovery` row.
The old build is 3842cda2. The new ones also have other reductions of CPU time, which the options above lack. "New" precedes the rule that the limit of 0.25 s
needs delays of 2 s, and "final" has it. No run had a violation. The second final run at 270 had the history check, which adds fetches.

| Scenario, offered commits/s | Build | Commits/s | Per CPU second | Wakes complete: while the burst connects; afterwards | Longest wait for a commit, s |
| --- | --- | --- | --- | --- | --- |
| `recovery`, 85 | Old; new | 83; 80 | 178; 163 | 100%; 99% or more | 6; 15 |
| `recovery`, 270 | New | 74, 74, 77 | 147, 151, 156 | 29% to 53%; 100% | 34, 37, 36 |
| `recovery`, 270 | Old | 41, 23 | 84, 47 | 0%; 0% | 41, 50 |
| `recovery`, 100 | Old; new | 53; 82 | 112; 164 | Old: 2%; 1%. New: 94%; 100% | 35; 20 |
| `recovery`, 85, later | Old; final | 69; 77 | 143; 155 | Old: 67%; 12%. Final: 100%; 100%, without a deferral | 23; 23 |
| `recovery`, 270 | Final | 76, 73 | 152, 146 | 33% to 35%; 100% | 35, 33 |
| `volume`, 220 | New | 218 | 495 | | 3 |
| `volume`, 660 to 700 | New | 207, 184, 198 | 416, 368, 407 | | 26, 33, 32 |
| `volume`, 660 to 700 | Old | 217, 187, 191 | 442, 381, 388 | | 25, 27, 26 |

| Target | Measured | Verdict |
| --- | --- | --- |
| 90% of the highest goodput | With reads and wakes: 89% of the new builds' 82 commits/s, and 88% of the old one's 83. With only writes: 84% | Missed |
| No device starves | A device can wait for 37 s. An equal share is a commit every 8 s | Missed |
| The p99 is normal within 10 s | A wake's p99 stays at 1.3 to 2.7 s throughout. Commits of devices that stay awake take over 20 s to recover | Met only for wakes |
| Other volumes' p99 | On the bad link, 362 ms alone, 449 ms beside the old build's busy volume, and 470 ms beside the new one's, in one run each | Unchanged |

## Bursts on a node

At full size, hypervisors withheld up to three of eight cores for seconds. The node's wake limiter started at a delay of 150 ms. A refused device then got only the
capacity that is left at a delay of 20 ms, which a nearly full node never reaches. The model now has such slowdowns, every 15 s.

| Failed wakes in the model, % | 80% load, slow for 5 s | 90% load, slow for 3 s | 85% load, one stall of 2 s | Goodput at ten times capacity |
| --- | --- | --- | --- | --- |
| Unchanged | 0.43 | 0.37 | 0.67 | 85% |
| The limit starts at 550 ms | 0.03 | 0.09 | 0.67 | 85% |
| It starts at 800 ms, or after 4 s above 150 ms | 0.00 | 0.03 | 0.42 | 85% |
| Only: while refusals are below half the capacity, retries aim at 150 ms too | 0.08 | 0.07 | 0.62 | 85% |
| **The later start, and that rule for a quarter** | 0.00 | 0.01 | 0.40 | 85% |
| Also targets of 300 and 400 ms while refusals are few | 0.00 | 0.00 | 0.40 | 78%, and too slow a recovery |

This was measured only in the model. Two of that run's six servers had a queue throughout, and no limiter helps those.

## Left open

- **Devices that stay awake recover slowly.** Each has a backlog after an overload, and the volume is saturated until those have drained.
- **A volume without reads gains nothing.** In overload it refuses 0.5 writes per commit, against 0.16 below its capacity, since queued writes keep their old snapshots.
- A prefetch that a follower answers has no priority there.
