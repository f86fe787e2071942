# The rows of a read token

## Problem

A token must name each row that its query has returned, so that a replacement by an equal row conflicts. Release 0.4.0 looked at the open
cursors at each result row. That depends on the plan, and seven kinds of plan hid a row (K494, K495).

## Options

| Option | Verdict |
| --- | --- |
| Handle each further plan in the search of the cursors | No cursor has the row after a sort. Each new optimization of SQLite would be another silent omission |
| Hidden result columns for all rowids | Exact for a simple SELECT. They change the meaning of DISTINCT, GROUP BY and UNION, and every subquery would have to pass them on |
| Every row on which a cursor has stood | Safe, but a lookup by an unindexed column would cover the whole table |
| **Each SELECT reports the rows that its WHERE clause accepts** | Chosen (`source_rows.c`) |

The report is the code of a selected rowid, so SQLite adapts it to covering indexes, automatic indexes, outer joins and virtual tables.
It follows the planning, so it changes no plan.

A later step can discard a reported row. The token then has too many rows, which can only cause a conflict. Three common forms are exact:

- OFFSET skips the report.
- With ORDER BY and LIMIT, the rowids pass through the sorter. The outermost SELECT gets hidden columns for them, unless it has DISTINCT.
- A subquery of a WHERE clause reports nothing. A common table expression with a second use does, because SQLite computes it only once.

A full-text table with `content` has no rows of its own. The token names its `docsize` table, and the content table if they share rowids.

## Size

An aggregate can read any number of rows, and its token travels with replies and writes. So a table has at most 8 ranges for each returned
row, and 1,024 in all. Beyond that, it has one range from the lowest rowid to the highest. Release 0.4.0 filled the smallest gaps instead,
in a b-tree of ranges, at 3,400 instructions for each row. With a first limit of 64, a count of 50 rows took 2.8 times as long as before.

## Cost

Instructions for one resident read from Python, under callgrind, in the development profile. The table has 50,000 rows with sparse rowids.

| Query | Before | After | Change |
| --- | --- | --- | --- |
| One row by rowid | 76,800 | 76,600 | 0% |
| 20 rows by an index | 367,000 | 283,000 | -23% |
| 500 rows by an index | 8,227,000 | 4,849,000 | -41% |
| The first 20 of 500 sorted rows | 1,263,000 | 1,336,000 | +6% |
| `count(*)` of 50 index entries | 93,500 | 112,000 | +20% |
| `count(*)` of 500 index entries | 243,000 | 388,000 | +60% |
| `sum` of all rows | 19,865,000 | 27,413,000 | +38% |
| GROUP BY of all rows, by an index | 25,389,000 | 38,141,000 | +50% |

An aggregate pays 150 to 290 instructions for each row. A scan of a covering index now reads the overflow pages of the entries that it
accepts, since the rowid ends an entry. The program is the same without a token, so that a prefetch reads those pages too.

A `script` write without a token pays too: a count over a join of 500 by 500 rows took 6.9 ms in place of 4.4. With 60 such scripts of 4 million rows each,
`slow_scripts_of_one_device_leave_the_volume_to_another` then reached the workers' queue timeout of 20 s on a machine with a load of about 100. That test is unchanged, and now runs alone.

## Without a token
The instruction that loads a reported rowid now skips itself and the report if there is no visitor, unless it can read a page: for an index entry with
overflow pages, or a virtual table. So a prefetch reads the same pages as before, and needs no mode of its own. A guard around all reports would have needed one.

Instructions under callgrind, for SQLite alone at `-O2`, on 20,000 rows:

| Query without a token | Before | After | Change |
| --- | --- | --- | --- |
| `count(*)` of all index entries | 6,940,000 | 4,589,000 | -34% |
| `count(*)` of 600 index entries, with its compilation | 325,000 | 255,000 | -22% |
| `sum` of all rows | 9,907,000 | 8,967,000 | -9% |
| GROUP BY of all rows, by an index | 13,456,000 | 11,065,000 | -18% |

The skipping instruction remains. A device's read always computes a token, so the first table still applies to it.
