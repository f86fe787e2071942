# Fetching the next read's pages while the link is idle

## Problem
After the list of jobs, a device opens one of them. It has opened one before, so 77% of warm wakes miss, for one page on small volumes.
That is one of a wake's three round trips, and one of its 5.8 requests. [wake-exchange](wake-exchange.md) rejected a rule for `OFFSET`,
because one query had shaped it.

## Options
| Option | Verdict |
| --- | --- |
| Learn all variants, and run them in every sync | Not built. 40 statements per wake instead of 5, and their deltas on the critical path |
| Send the neighbours of each missed leaf | Not built. It helps only if related rows are adjacent, as in the smallest volumes |
| The node remembers other devices' next queries | Not built. It alone could help a cold device's first wake, but only if it guessed in 80% of wakes, which means every row |
| **The device predicts from the list that it has just read** | Chosen |

The device remembers the last result with several rows. If a later read has a parameter that is a value of a column with distinct values,
or the position of a row, it is the read of one row. When it misses, the same request also has that read for the other rows, up to the twelfth.
No schema is consulted, and no further request is made. The node sends their pages after the reply that the application waits for.

The pages are declared in later syncs, but no script refreshes them. So they cost a sync 2 or 3 bytes each, and one that has changed is a miss again.

The node allows two pages per predicted read, plus four. If the reads exceed that before half of them have run, it sends nothing.
A device does not predict on a volume of 256 MiB or more, whose pages have changed by the next wake.

**The gain in a wake comes from an earlier wake's fetch.** In the simulator that is the set-up, in which a warm device reads its list and opens
one job. A cold device pays in its first wake and gains in its later reads.

## By itself
`checked`, scale 0.03, first flights, three nodes with fsync on a busy shared machine, one run each. Without, then with prediction,
at a limit of one page per read plus one, on every volume.
[results-wake-0.2](../results/results-wake-0.2.md) has the runs at scale 1.

| Workload, group | p50, ms | Requests | KB down |
| --- | --- | --- | --- |
| `morning.toml` 40 commits behind, small, warm | 1,069; 802 | 5.76; 5.30 | 13.0; 10.9 |
| The same, small, cold | 1,057; 1,059 | 6.00; 6.00 | 42.1; 50.9 |
| The same, largest, warm | 1,141; 1,146 | 5.83; 5.83 | 22.4; 26.3 |
| `morning_screens.toml`, small, warm | 1,043; 718 | 6.96; 5.39 | 16.3; 8.5 |
| `tickets.toml`, warm | 1,023; 995 | 5.69; 5.50 | 11.9; 12.9 |

The nodes' CPU time was 33.6 and 33.1 s, 33.0 and 31.0 s, and 32.4 and 32.3 s. The p99 does not move, since the largest volume sets it.
`tickets.toml` gains little: with UUID keys each row has leaves of its own.

## The limit on aged data
On new databases a job's events are in one leaf. After five runs on the same databases they are in several, the limit of one page per read was
exceeded, and a warm wake downloaded 21 KB instead of 13. These runs had 290 commits per volume before the devices were warmed, and one write per
wake. The machine was saturated, so only the counts are usable.

| Limit | Wakes that miss | KB down |
| --- | --- | --- |
| No prediction | 78% | 14.3 |
| 1 + 1 per read | 71% | 17.1 |
| 4 + 1 per read | 57% | 12.2 |
| **4 + 2 per read** | 55% | 10.5 |
| 8 + 3 per read | 56% | 10.7 |

## Wrong guesses
- I expected the CPU time to rise, since a miss now runs eight scripts. Misses fell from 75% to 30%, and a request costs more than its statements.
- The first version had a fixed limit of 8 pages. On the largest volume it added 8.5 KB per wake and saved no miss, because the index leaves
  change between wakes. It also ran the predictions before it sent the reply.
- Scale 0.03 also scales 40 commits behind down to one. That showed a hit rate of 86% instead of 70%, and a sync of 1 KB instead of 3.
