# What an offline COMMIT of the extension has read

## Problem
Release 0.3.0 converted the traced SQL into queries, and assumed that a statement had read nothing else. Each omission committed an
outdated read. The last three were a cursor that was open during a write outside BEGIN, a scan in index order with a REAL LIMIT, and a
text parameter with a NUL. `extension/generated_reads` races random transactions against random commits. On 0.3.0, 13 of its 480 races commit an outdated read.

## Options

| Option | Result |
| --- | --- |
| A patched `libsqlite3.so.0` | Python loads it. Debian's shell exits, and better-sqlite3 is linked statically. |
| Virtual tables over the private SQLite | Not built. Upserts and DDL would break. |
| Every accessed table counts as read | The fallback of 0.3.0. It lists every commit if a table is partly resident (K414). |
| Every accessed leaf counts as read | In a model, one other commit lists 100% of field service transactions, because all append events. Without appends, 40 commits list 18% to 82%, while at most 2% share a row. |
| Replay the transaction, and trace its cursors | Not built. It needs every parameter exactly, so the leaves would still be needed. |
| Take the read columns from `EXPLAIN` | Not built. An UPDATE loads every column to rebuild its record. |
| **Leaves by default, and narrower checks with a proof** | Chosen. An omission now causes a false conflict. |

## Ranges
A leaf's range reaches to the dividers in its ancestors, in the base. Four facts shaped the mechanism:

- The VFS reports only a write cursor's first access to a page, and a split moves rows to new pages. So a statement also counts the
  leaves that earlier write cursors have accessed in the same b-tree.
- A lookup of a whole key can end in an interior page of an index. Each entry of an accessed interior page is therefore a range too.
- A range of rowids is an ordinary SELECT, so a conflict names its rows and columns. On the base its LIMIT is the count of its
  cells, which keeps it off the next leaf. The stored query has a higher LIMIT.
- SQL cannot express the order of every index. `lazypage_read_index` in the private SQLite returns the records between two keys.
  A hash function was planned, but the read token already has a digest of each result.

The compared columns are those that the statement, its views and its triggers name. An accessed table that none of them explains is compared in all columns.

## Narrower checks

| Check | Why it covers the statement |
| --- | --- |
| The result of a query | Its parameters are exact, and no write cursor had entered its b-trees. The private SQLite opens the same b-trees that the host has accessed, which also rules out a temporary table of the same name. |
| The rows that a WHERE clause on one table may match | Other rows have no influence. A matching row is in the base, or the transaction wrote it and the script compares it. |
| None for a successful plain INSERT | The script repeats its constraints. That does not hold if a later statement deletes the row or changes its keys, so such an INSERT keeps its ranges. |
| The one row of a unique key | The count of changes shows that it matched, whatever the parameter was. |

The first check assumes that two versions of SQLite that open the same b-trees select the same rows where SQL leaves the choice open.

## Inexact parameters
`sqlite3_expanded_sql` ends a text at a NUL without a sign. So no TEXT parameter is exact.

| Option | Verdict |
| --- | --- |
| Ranges for every such statement | A lookup by a text key would conflict with its neighbours. |
| Read the values with `sqlite3_transfer_bindings` | Not built. It is deprecated, and can expire the running statement. |
| **Widen the term** | `code = 'a'` becomes `code >= 'a' AND code < 'a' \|\| char(1)`, which has every possible match. A rounded REAL and a truncated text get an interval too. Any other inexact term is omitted. |

A join with such a parameter keeps its ranges.

## Result
`extension/generated_reads`, with seeds 0 to 479, pages of 512 bytes and 150 rows in each table. The two writes of each race in the last three rows commute.

| | 0.3.0 | First version |
| --- | --- | --- |
| Outdated reads committed, of 480 races | 13 | 0 |
| Listed after a write of another table | 25 of 79 | 0 of 79 |
| Statements by key, listed after a write of a nearby key | 5 of 80 | 2 of 80 |
| Any program, listed after a write of a random row | 33 of 79 | 10 of 79 |

The two remaining keyed races updated a WITHOUT ROWID row by a text key, without a visible change. Their WHERE clause now selects
the possible rows, and the count is 0. The test also covers a query of a WITHOUT ROWID table that only a trigger has changed.

A review found a hole that the test lacked. After its own UPDATE, a transaction read the new entry of an expression index. The entry of the
base did not depend on the column that another device changed. The script now compares those columns in its written rows (`extension/read_of_own_index_entry`).

One check became wider: an INSERT OR IGNORE of several rows now conflicts with a delete in the same leaf.

The estimate was that ranges would remove 900 lines. That was wrong. The conversion of constraints into queries is gone, but the
proofs of the narrower checks need the shape of each statement and trigger, so the code has grown.

## Effects of triggers
The script stored a trigger's total as a plain UPDATE. Two devices added 50 and 70, and `mine` left 50.

| Option | Verdict |
| --- | --- |
| Resolve with the original statements | They need exact parameters, and cannot be renumbered. Two devices that insert lines always take the same rowid. |
| Add the difference of the two totals | Wrong for a trigger that computes a maximum. |
| **Store only the causes, and run triggers** | Chosen. The values come from the pages, and renumbering works. |

At the COMMIT both scripts are recorded on the base. The one with triggers is kept if each cause is a single change and both leave the
same rows. Otherwise `mine` is refused for a column that a trigger computes from stored values. `extension/resolution_runs_triggers_again`
has 11 checks, all of which fail on 0.3.0.

Triggers that only insert or delete keep their stored effects, so that a later COMMIT can follow a renumbered row of theirs. K219 remains
for those. K333 and K373 are unchanged.

## Assignments without a known row
K70 proves that the row of such an assignment cannot be found. The script now names the columns, and `mine` is refused if one of them is
listed as a read. A supplied value becomes a further UPDATE of the resolved write.

## Key lists
The comparison of b-trees gives the inserted and deleted keys, and the events tell an updated row from a replaced one. A key without a
reliable event is listed as rewritten. A COMMIT that changes the schema or the header, or exceeds 64 MiB, is not compared. All its tables count as rewritten.
