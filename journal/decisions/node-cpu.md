# Work that a node does not need to do

## Problem
A `checked` commit cost 3.75 ms of server CPU, and the goal is 0.95 ms. This file covers the steps inside `crates/node`.

## Method
`benchmarks/counts.py`, `checked`, scale 0.02, `--load-multiplier 2`, three nodes on loopback, about 110 commits/s. A temporary environment
variable switched each step in one build. Each row is one run. The machine was shared, and at this rate idle wake-ups dominate, so only the counts are
comparable. They are per four commits.

| Workload | Variant | Statements | Compilations | Allocations |
| --- | --- | --- | --- | --- |
| `morning.toml` | Every unrecorded write is recorded, and then verified | 112.6 | 4.4 | 5,510 |
| | No recording for a single write whose device saw the head | 110.4 | 4.5 | 5,182 |
| | No recording for pipelined writes either | 109.9 | 4.1 | 5,047 |
| | A later build, in which a write syncs only if it is refused (with other changes) | 70.6 | 3.3 | 4,887 |
| `tickets.toml` | A connection with an FTS5 table is closed after each use | 233.5 | 316.6 | 15,583 |
| | It is reset and pooled | 149.7 | 44.9 | 7,311 |

## Steps
**One run instead of two.** The server records a `checked` write that its device could not run. If the head is exactly what the device saw,
the verification compares a run with itself, so the write runs once. The sequencer knows which commits followed the device's snapshot, so this
also covers writes whose predecessors were undecided at upload. It gains little here, because devices now record most writes themselves.

The other plan was to run on the head first, and to record only if a page that the run read has changed. It was not built. Nearly every
commit of this schema writes the last page of `job_event`, so that test would pass only where the simpler one does.

**FTS5 connections.** FTS5 caches an index's structure and settings, so such a connection could not move to another volume. Its rollback
method drops exactly those caches, and the pool now calls it. A schema with `sqlite_stat` tables, FTS3/4 or R*Tree is still not pooled.

**Inline execution** came with the sandbox (`sandbox.md`), and has no switch. An earlier experiment measured 5 ± 2.5% for it alone.

**Uncompressed pages in replies.** The node had a second cache, and decompressed pages that the shard had just compressed. This step was not
measured by itself.

## Wrong guesses
- Recording looked like the cost: 7.3% of a profile. That run had six writers with long outboxes at six times their rate. At twice their rate it is under 3 statements.
- The syncs' 13 scripts per wake looked like too many learned variants of one query. A trace of the requests showed five syncs per wake
  instead: every `checked` write still carried one. All rows but the later build's include those syncs.

## Left open
- The later build still runs 71 statements, where about 40 were expected. They were not traced again.
- The compilations for `column = ?` and the hash of the schema's pages were addressed later: [request-batches.md](request-batches.md).
