# Simulating the whole write path

## Problem
The seeded simulation ran consensus, placement and shards. Nearly all wrong answers had been in the device, the node and the SQL layer.
The property test of those ran on a real cluster, so it had no faults and did not reproduce.

## What to run

| Option | Verdict |
| --- | --- |
| Drive `Device` and `Sequencer`, the two state machines, from new drivers | Not built. The drivers would copy the client's SQL layer and the node's operations, and so could not find their faults |
| Make the client async | Not built. SQLite reads pages in blocking callbacks |
| The public client API on one thread for each device, of which one runs at a time, and the real node on simulated networks | Chosen. The product needed `Platform::is_cooperative`, `Node::assemble`, a `Forwarder` trait, and synchronous blocking jobs and workers on a single-threaded runtime |

The node and the script runner read `std::time` and the thread's CPU clock in about 20 places. Replacing `clock_gettime` in the program covers
all of them, like `getrandom` before. Code then takes no time, so CPU limits and overload are not simulated.

A device crashes inside a call without unwinding. Its disk and network stop taking effect, its timeouts expire at once, and the call returns.
That also yields the id of a write that may or may not be durable.

Two wrong guesses about determinism:
- Each read of a clock advanced it by 1 ns, and 5 of 20 seeds diverged. The count of reads differed, so the clock was blamed. Freezing it left 4 of 24.
- Disabling address randomization left 2 of 5. The cause was still addresses: `foldhash` seeds itself from the heap, `quick_cache` picks a shard by that
  hash, and so evictions differed. With a seed from `getrandom`, 0 of 24 diverged.

A third cause showed only when the same seed ran concurrently, or after a killed run. `tempfile` derives names from the simulated clock, so they collided in
`/tmp`, and after three collisions it draws from `getrandom`. `strace` showed the `EEXIST`. Each run now has its own `TMPDIR`.

## The oracle
A write is identified by its first id and the chain of derived retry ids, so the check of P7 holds across copies. Each commit is compared with its
local run, and with plain SQLite on a copy of the previous snapshot. A single serial database would not survive a resolved conflict, whose statements
are rewritten, or a snapshot that expired unseen. For a resolved write, each overwritten value of another device must be in its local run or in a listing.

The oracle was wrong more often than the product, each time too strict:
- A resolution may leave nothing to write, for example if both devices deleted the row.
- A listing shows a row's key apart from its columns, and cuts long values of side effects.
- `theirs` includes the device's own acknowledged writes.
- A write may be withdrawn as soon as it is queued. The outbox reports that.
- With faults, an online call may fail with `NotResident`.

## Faults found
These are fixed, and each has a test. The frequency is that of the run that found it. `promise-check.md` has the later ones.

| Promise | Fault | Seeds |
| --- | --- | --- |
| P7 | Two copies resolved one write differently. The second was told "refused", retried, and committed it again | 1 of 160 |
| P5 | A deposed leader's sequencer ran SQL on the new leader's pages with its own page count, and reported `Corrupt` | 1 of 100 |
| P8 | An upsert into a rowid table with a text key listed no values, and keep-mine ran it again on the other device's value | 1 of 100 |
| P8 | Keep-theirs ran an UPDATE of a view again, whose trigger overwrote the kept value | 1 of 1,000 |
| P8 | A conflict of two writes showed the first one's value as `theirs`, and hid the other device's | 1 of 1,000 |
| P7 | The removal of a reported refusal was not synced. After a power loss, the retry of another write committed it | 1 of 1,000 |
| P8 | A change beyond the first KiB of a cascaded row was not listed. A trigger overwrote a chosen value | 2 of 570 |
| None | An offline write that missed an overflow page failed with `LimitExceeded`, and was not queued | 1 of 570 |

All of those in P8 were in the rebase of conflicts, which was new on that day.

It missed one: a load run found that a page still arriving for an earlier read could be revalidated at an old version (P3). The applications
wrote after each read, and their working sets covered the whole small database. A fifth device, which only reads from an old download, now catches it.

## Mutations
One build held all mutations, and an environment variable enabled one at a time. Nothing was committed. Without a mutation, the same seeds were clean.
The seeds start at 0. The rows marked * are from `66fcb02` with the fifth device, and the others from `1c66ee5` without it.

| Promise | Mutation | Seeds that caught it | First seed |
| --- | --- | --- | --- |
| P2 | The sequencer ignores a pending write with the same id | 48 of 48, by its own assertion | 0 |
| P2 | A replayed sync may add a hold to its lease | 46 of 48 | 0 |
| P3 | Early rows lack the last of three rows * | 12 of 48 | |
| P3 | Pages that are arriving are revalidated at their old version * | 16 of about 295; 0 of 48 without the fifth device | 8 |
| P4 | A read barrier skips its confirmation (`pages`) | 29 of 200 | 5 |
| P7 | A queued write is not synced | 45 of 48 | 0 |
| P7 | A blocked write leaves the outbox unreported | 41 of 48 | 0 |
| P7 | Another copy's resolution is reported as a refusal * | 7 of about 280 | 38 |
| P8 | The server ignores read tokens | 40 of 48 | 0 |
| P8 | It ignores other values in one table | 2 of 48 | 2 |
| P8 | Keep-theirs keeps mine | 8 of 48 | 0 |
| P8 | A resolution accepts an outdated listing * | 9 of about 275 | 32 |
| P9 | The server ignores changes of tables that the local run did not change | 17 of 48 | 0 |
| P9 | It ignores the rows that a statement returns | 9 of 48 | 5 |
| P9 | Reads omit acknowledged writes | 17 of 48 | 0 |
| P9 | An unrecorded write gets other rowids on the server | 44 of 48 | 3 |
| P9 | A read with own writes accepts early rows * | **0 of about 290** | |

The last one may be harmless, because the server runs the device's writes before the query; that was not confirmed. A mutation that forgot recorded refusals
made the node loop, and was stopped. The 24 seeds of CI would miss each of the four rarest mutations a quarter to half of the time.

A skipped read confirmation had been caught by 1 of 1,000 seeds. Two changes raised that together, and were not measured apart. One start in seven draws a heartbeat
of up to 400 ms. A client also waits until two replicas both serve as the leader, commits on the newer one, and syncs on the older.

## Cost
A `sql` seed has about 125 commits. The counter `writes` counts most writes twice, once for each checker.
A seed takes 4 to 14 s of CPU in the development profile, depending on the machine, and over a minute if its caches are tiny.
No function has more than 4% of the profile.
