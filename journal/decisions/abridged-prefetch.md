# Misses whose statement the server cannot run

## Problem
A miss sends its statement to the server, which returns all its pages. If the server's run differed from the device's, each further page cost a round
trip. With a round trip of 100 ms, a join with an application's collation took 14 s instead of 0.3 s, and `executemany` of 100 updates took 11 s.

## The paths
`reads/round_trips_do_not_grow_with_rows` counts the requests for 200 scattered rows, most of them joined to 200 others. Each row of the table has its own mechanism.

| Why the run differed | Before | After | Mechanism |
| --- | --- | --- | --- |
| A function or collation of the application | 394 | 3 | Stubs |
| A parameter was cut at 1 KiB | 393 | 5 to 7 | Complete request |
| It depends on over 32 earlier statements | 393 | 6 to 7 | Complete request |
| It depends on over 64 queued writes | 391 | 5 | Complete request |
| Extension: it depends on an earlier statement | 392 | 5 to 7 | Complete request, from the log of statements |
| Extension: over 8 KiB of SQL, or an attached volume | 391 | 2 to 3 | Parameters are sent apart, and the schema's name becomes `main` |
| `executemany`, `executescript` | 203 | 4 to 5 | Lookahead |
| `executemany` of 12,000 statements on those rows | 203 | 7 | Lookahead |
| The replay of 200 writes that were queued without pages | 94 | 8 | Lookahead |
| A script above 256 KiB | 10 | 10 | Complete request. Read-ahead already covers this test's ascending keys |

## Options
| Option | Verdict |
| --- | --- |
| Run the statement on the device with missing pages skipped, and fetch one level at a time | It would call the application's functions several times for each row, and the extension's SQLite cannot skip a page. Not built. |
| Send the names of the functions | The extension would list them at each miss. The server finds them by itself. Not built. |
| Stubs that return NULL | A filter would drop every row, and with it the pages of the join. Not built. |
| Remove the filters from the SQL | That changes the plan, and so the pages. Not built. |
| Stubs, with the plan of the device | Chosen. `stubs.c` evaluates a filter that depends on a stub and ignores its result. It lifts a LIMIT above such a filter. |
| Always send all earlier statements and the outbox | A transaction of n statements with misses would upload n² of them. Not built. |
| Send everything after 2 unexplained misses, and one more for each 64 KiB | Chosen. The upload costs about as much as the misses before it. |
| Read an iterator of `executemany` ahead | A program that resumes the iterator after an error would lose rows. Not built. |
| Fetch the neighbours of scattered misses | It would cover unknown keys too, but downloads up to the whole table on a metered link. Not built. |

A lookahead starts after two statements have missed, so a resident transaction pays nothing. It declares every resident page, since the server
would otherwise send those again.

## Cost
A filter that is ignored can bring pages that the device does not read. The reply's limit of 1 MiB bounds them, and the device cancels the reply at its end.
An interactive transaction keeps a copy of its last 4 MiB of writes.

## Wrong guesses
- Stubs were first supplied where SQLite resolves and calls a function. It also looks the name up to ask for a subtype, and assumes that it exists.
  The generated test crashed. `sqlite3FindFunction` now returns the stub.
- The first lookahead had a fixed window of 128 KiB, and needed two misses for each. The 12,000 statements took 20 round trips.

## Tables that the server lacks
The extension's log had no DDL, no parameter above 4 KiB and no rows of a temporary table. The same test has these rows:

| The keys come from | Before | After |
| --- | --- | --- |
| An earlier write with a JSON array of 20 KB | 392 | 6 |
| A table that the transaction has created | 392 | 6 |
| A temporary table or view, also of an earlier transaction | 392 to 393 | 6 to 7 |
| A temporary table that a query has filled | 219 | 7 |

| Option | Verdict |
| --- | --- |
| Read the temporary table's rows at the miss | It would also cover other databases. But it runs a query within the application's `xRead`, under its authorizer, and changes its error code. Not built. |
| Log the statements that create and fill such tables | Chosen. The server runs them on ordinary tables. It gets only those of the tables that the missing statement names, also indirectly. |

That log ignores failures and rollbacks. A wrong one ends the server's run, and the pages then arrive one at a time, as before.

## An attempt to break it
`reads/prefetches_change_no_result` runs generated transactions through the DB-API and the extension, and compares each result and the committed content with plain SQLite.
They have stubs, replaced built-in functions, long parameters, savepoints, lookaheads and temporary tables, on caches of 256 KiB and 64 MiB, with round trips of 0 and 60 ms.
Eight seeds before the change above, and 72 after it, showed no difference. It does not cover early rows, which a connection with functions never accepts, or queued writes.

## What remains
The manual lists the keys that the server cannot know. In the extension, those include the rows of other databases. A host with another query planner can also read other pages.
