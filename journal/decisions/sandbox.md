# Where a node runs untrusted SQL

Short runs have since moved to a child process, which replaced the guards below: see the journal of K36.

## Problem
Release 0.1.0 ran every script on a pool of up to 1,024 threads, each with limits of its own. A review found three faults.
- 96 queries that each sort 50 MB took a node past 3 GB. Nothing bounded the sum of the sandboxes.
- One `snippet()` call ran for 15 s against a limit of 2 s, and continued after its client had gone. SQLite checks for an
  interruption only between instructions. The release had a list of six functions whose cost it bounded, and this one was missing.
- Every script cost two thread switches, although the usual one runs for under 100 µs.

## Options
None of the rejected options was built, so they have reasons and no numbers.

| Option | Verdict |
| --- | --- |
| Extend the list of slow functions | It stays open: a new SQLite version, a virtual table or a collation can add a slow call. |
| Run every script in a process | It closes the class, but each page is a round trip on a socket, for every wake. |
| Abandon a thread with a signal and `siglongjmp` | It can leave the allocator locked, and it leaks the connection. |
| Run inline under a low `SQLITE_LIMIT_LENGTH` | A row of 16 KB still gives `snippet()` millions of phrase hits. SQLite also tolerates some failed allocations, so a lower limit could change a result silently. |
| **Run inline only what is known to be short, and the rest in a process** | Chosen. |

## Decision
A *short run* (`crates/script/src/budget.rs`) has 5 ms of CPU time, 4 MiB of memory and no block above 256 KiB.
- The progress handler runs after every 64 instructions. Unpatched, SQLite calls it only at certain jumps, so a long expression has no check.
- A scalar call starts only if its largest argument times the others is at most 2^20. That rule names no function.
- No FTS auxiliary function starts, because its cost is not in its arguments. `SELECT rank` calls one without `OP_Function`, so
  `fts5ApiInvoke` has its own check.
- A run reads at most 16 MiB of pages. `count(*)` scans a table in one instruction, which the first version overlooked.
- Any refusal sets a flag that discards the run, whatever SQLite made of the failure. Only a worker's limits refuse a script.

A worker is `lazypage sql-worker`, at nice 10, with `ITIMER_PROF` as its CPU limit. It reads pages from its node, with a read-ahead
window that doubles during a scan. Dropping its request kills it.

A prefetch collects only the indexes of its pages, and releases its worker before it sends them. Otherwise a device on a 1 Mbit/s link
would hold a worker for the length of its download. That also removed the limit of 16 MB on a reply.

An inline run never waits. After a miss the page is fetched and the script runs again, up to 128 times. That repeats work, but it
needs no thread for each cold request, and the thread pool was deleted.

A long write first runs outside its volume's turn. A refusal is final there, so an endless script never holds the volume. A success is
repeated in the turn only if the head has moved. The request leases its worker before it takes the turn, or the two waits could deadlock.

Devices take turns, and one that has used a volume for over 20 ms waits as long again while another is active. Plain round robin is not
enough: the other device's next write is a round trip away, so it would get one write for every 2 s script.

## Results
`crates/cli/examples/expensive_sql.rs`: three nodes on loopback with the default budget of 1.5 GiB, `script` mode. 100 devices keep 1,000
requests open on 10 volumes. A sample is a query and a write on one of 10 other volumes. The 32 cores were shared with other work, at a load
of 29 to 38. Periods of 15 s alternated, in this order:

| Expensive requests | p50, ms | p99, ms | Largest node with its workers, MiB |
| --- | --- | --- | --- |
| 0 | 4.8 | 9.3 | 85 |
| 1,000 | 7.8 | 86.1 | 553 |
| 0 | 5.1 | 17.2 | 211 |
| 1,000 | 7.1 | 19.6 | 633 |
| 0 | 6.1 | 15.5 | 254 |
| 1,000 | 6.5 | 21.8 | 682 |

The same program then ran on a quiet 8-core VM, with all nodes and clients on it, in three rounds:

| Workers | p50, ms: quiet; flooded | p99, ms: quiet; flooded |
| --- | --- | --- |
| At nice 10 (the largest node had 546 MiB) | 5.8 to 7.2; 10.5 to 11.2 | 13.5, 17.2, 18.2; 35.5, 37.6, 34.5 |
| Under `SCHED_IDLE` (an experiment) | 5.0; 10.0 | 8 to 13; 30 to 34 |

Memory stays within the budget. The p99 doubled, against a goal of less than 25% more.

### Why other volumes were slower
Part of that was the program: its samples shared one task with the flood and with a reader of `/proc`. It now has two runtimes, and uses a running cluster.
On three 4-core VMs, with the clients on a fourth, the p99 still rose by 38 to 42%. The same servers then got no flood at all, only idle loops:

| Idle loops per server | p50, ms | p99, ms |
| --- | --- | --- |
| None (first and last) | 11.7; 13.7 | 20.8; 22.4 |
| 4 at nice 10 | 14.1 | 27.6 |
| 4 under `SCHED_IDLE` | 15.3 | 30.2 |
| 3 at nice 10 | 11.5 | 23.4 |
| 3 under `SCHED_IDLE` | 17.3 | 31.0 |
| 2 at nice 10 | 11.3 | 20.2 |

Each row is one period of 8 s. Four loops explain most of the rise, at any priority. A sample wakes threads many times, and a thread that finds no idle core waits.
So workers are now confined to half of the node's cores. Fewer workers would do the same, but a volume would then have only one.
The cost: an otherwise idle node finishes half as many long scripts (57 to 79 in 12 s, against 165 to 182 in 15 s on other VMs).

| Build, `script` mode | p50, ms: quiet; flooded | Rise of the p99 in each round |
| --- | --- | --- |
| Before, periods of 15 s | 13.3 to 14.6; 14.8 to 19.9 | 39%, 38%, 42% |
| Half of the cores, periods of 12 s, other VMs | 12.5 to 14.9; 13.2 to 13.9 | 10%, 54%, 22%, 13% |
| The release candidate, periods of 20 and 30 s | 11.8 to 13.3; 11.5 to 13.7 | 21%, 21%, 26% |

In the last row the p99 rose by 4 to 6 ms, and the largest node with its workers had 522 MiB. **One round of three misses the goal by a point.** The rest of the rise was not traced;
each period includes the start of the flood, when every SQL text is first attempted inline. The bad link was not measured.

A volume's first long script also waited behind every queued script of the flood. Volumes now take turns. A migration's worker now takes a third of
the budget for decoded requests, which also limits its heap: 128 MiB by default, where it had 1 GiB outside the budget. An index on the 13.1 million rows of the 20 GB volume still commits, in 82 s.

## Wrong guesses
- `SCHED_IDLE` did not lower that p99, so the scheduler seemed not to be its cause, and QUIC's tick and the inline attempts became the suspects. It was the scheduler.
- A step of a request first reserved its memory as if it were another request. A write with 100 MB of parameters then held over half of
  the budget, and its own next step could never fit. A step now takes a portion of its request's reservation.
- The reservation of a volume ended when its holder's write was dequeued. With inline attempts, a page miss would have ended it too.

## Left open
- A worker runs at nice 10 also while it holds a volume's turn, so on a saturated node it holds the turn longer than its CPU time.
- A query that uses `bm25()`, `rank`, `snippet()` or `highlight()` always needs a worker.
