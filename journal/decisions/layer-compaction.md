# Compaction: tiers, garbage and shared objects

## Problem

Four demands conflict: few layers for each read; stored bytes within 1.5 times what retained
snapshots need; no rewrite of a 20 GB base for small changes; and no object or request for each of
up to 60,000 small volumes.

## Design

- **A layer is a list of extents**, with offsets relative to their concatenation. The alternative,
  not built, was a manifest entry for each object with its own page range and index: 1,200 entries
  and bitmaps for one imported volume. With extents, that volume has one root and a 26 KB manifest.
  The same mechanism seals staged chunks without a rewrite, and moves a layer by a byte copy.
- **Output is shared** among volumes, as in a flush. One idle volume can then keep a whole object
  alive, so a third rule, relocation, copies live extents out of sparse objects.
- **Garbage is estimated from counters in the manifest.** An exact figure needs an index scan of every
  volume whenever retention moves. Each layer records its bytes of history, how many snapshots were
  retained when it was written, and how many older pages it overwrites. Appended pages overwrite
  nothing, so growth alone never rewrites the base. The estimate is linear in the number of expired
  snapshots, and is too low if one lease among many held most of the bytes. That corrects itself as
  more leases expire, or with a forced plan.

## Write amplification

`layers_benchmark fleet`: one shard of 400 volumes (808 MB), 200 commits/s with Zipfian popularity, a
flush every 5 s, 15 minutes of retention, an in-memory store and no disk cache. A commit writes two hot
pages and three uniformly random ones of about 2.7 KB, so it is harsher than the job updates. Write
amplification is all bytes written over bytes flushed. The figures are the mean of simulated minutes
30 to 60, one run each; apart from the gets, they are deterministic.

| Change, each on top of the last unless marked | Write amplification | Puts / gets per 1,000 commits | Layers: mean, most | Stored MB |
| --- | --- | --- | --- | --- |
| Tiers 4 wide; garbage at 22% merges through the newest layer; objects at most 1.15 times their live bytes | 9.2 | 7.4 / 434 | 5.2, 11 | 1,600-2,230 |
| Half of the cache for new blocks (see `layer-reads.md`) | 9.2 | 7.4 / 99 | 5.2, 11 | the same |
| A garbage merge takes the run of layers with the best yield | 10.0 | 7.6 / 113 | 5.8, 11 | 2,230 |
| Tiers 6 wide (not kept) | 9.1 | 7.2 / 107 | 7.2, 14 | 2,330 |
| Tiers 8 wide | 7.7 | 6.6 / 100 | 9.3, 20 | 2,380 |
| Garbage 28%, objects 1.08 (not kept) | 10.7 | 8.9 / 143 | 9.7, 18 | 2,320 |
| No relocation (breaks the space bound) | 3.6 | 3.0 / 48 | 9.3, 20 | 3,900 |
| One budget: all objects at most 1.43 times the needed bytes | 5.2 | 4.8 / 68 | 9.3, 20 | 2,655 |
| The same with garbage at 16% (not kept) | 5.6 | 4.9 / 78 | 9.1, 18 | 2,670 |
| **Objects also at most 1.25 times their live bytes** | **5.7** | 5.3 / 73 | 9.3, 20 | 2,590 |

The wrong guess was that garbage merges cost most, by rewriting young layers whose history is still
retained. Choosing the best-yielding run made amplification slightly *worse*. It stays because it
removed the oscillation (8.1 to 11.0 between periods, now level) and can rewrite one layer alone.

Turning relocation off showed the real cause: it was over half of all writes. Two fixed budgets waste
space, because garbage in layers is usually well below its limit while objects are kept 87% full.
With one budget, relocation uses what garbage leaves. Alone, that budget failed the shard's fault test,
which limits objects to 1.25 times their live bytes. The planner now enforces that limit too. It costs
0.5 in amplification, and unlike the budget it does not depend on an estimate.

The floor with this tiering is the 3.6 of the run without relocation. Not tried: separate objects for
short-lived and long-lived layers, which should close part of the gap.

## The large volume

`layers_benchmark large`: 5 million pages, 500,000 commits of the same shape, 300 leases, the last
360,000 snapshots retained.

| | Tiers 4 wide, two budgets | Final |
| --- | --- | --- |
| Write amplification, import excluded | 3.95 | 2.80 |
| Compaction time, one task at a time, busy machine, two runs | 40-44 s | 19-23 s |
| Layers at the end | 6 | 8 |
| Stored over needed bytes, with 300 leases | 1.01 | 1.01 |
| The same with only the head retained | 1.31 | 1.32 |

The base is never rewritten. In the last row the stored bytes did not fall when the leases expired,
because the estimated garbage is below the limit; a forced plan frees it. `shard-garbage-collection.md`
describes the rule that was added for this.

## Checks

`tests/model.rs` compares reads, versions, summaries and records with a brute-force model, under random
truncations, staged commits, leases, policies and cache sizes, and deletes every unreferenced object.
Three mutations were each caught within a second: ignoring one lease, merging truncations across a
retained snapshot, and leaving the older versions of a chain out of a summary.
