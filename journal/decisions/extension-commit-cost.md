# The CPU time of the extension

## Problem
A queued one-row COMMIT took 24 times the CPU time of plain SQLite in 0.3.0. After the checks of reads were added, it took 60 to 75 times as much, on a table of
500,000 rows that the connection had scanned. Loading the extension also slowed every other database of the process by a third.

## COMMIT
| Share of the profile | Cause | Change |
| --- | --- | --- |
| 67% | The comparison listed the children of every interior page that the connection had ever read | It first follows only the pages of this transaction, and keeps them in bitmaps |
| 14% | About ten queries of the schema, for each COMMIT | `Replica::query_catalog` keeps their rows for as long as the schema's pages have the same hash |
| 2% | `PRAGMA function_list` | It is skipped for a statement without a call, a trigger or a view |

The log of page accesses is only a hint for the comparison. A changed subtree has a dirty page that the first pass does not reach, or a page that
has moved. Either one starts the full pass.

The longer guard below pushed a one-row script over 2 KiB, above which it costs a second fsync. That limit is now 2.5 KiB.

| CPU time of one UPDATE, on a busy machine; median of 3 rounds of 100 | Before | After | Plain SQLite |
| --- | --- | --- | --- |
| Queued | 16.2 ms | 2.1 ms | 0.29 to 0.37 ms |
| Committed | 18.2 ms | 4.6 ms | 0.23 to 0.30 ms |

The three changes were measured only together. What remains is flat: the fsync, the recording of the derived script, and the comparison.
A committed write costs 3.5 to 4.1 ms through the replica API and the DB-API too. About a quarter of that is the network thread, and a fifth is fsync.

On the server, the guard against new foreign keys ran a pragma for every table. It now skips a table whose definition lacks the changed names.

## Other databases
Every connection had a trace callback for the start and the end of each statement. The second makes SQLite read the clock twice. No callback at all
is no option: at a later ATTACH, the extension could not tell whether the application has set its own. So a connection without a volume gets a callback
that reads one letter, and that installs the full one at an ATTACH.

| In memory, from Python; median of 101 alternating rounds | Before | After |
| --- | --- | --- |
| Point read | 1.33 times | 1.00 times |
| `executemany` of updates | 1.34 times | 1.02 times |
