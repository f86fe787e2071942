# Dependencies that keys do not show

## Problem
Keys cover the rows that a write changes. Seven bugs (K517 to K523) were dependencies outside them: a failed recording, a unique key
without a foreign key, the condition of a `script` write, and the source of a copy. Three more (K532, K535, K536) were the reverse: an
unreported refusal blocked writes that had read only committed rows.

## Options for reads
| Option | Verdict |
| --- | --- |
| A key for each column that a statement reads | Not built. A reader would require every earlier writer of the column, which is quadratic in a long outbox. |
| Run the later write again without the refused one, and compare | Not built. It is exact on the device's snapshot, but needs the pages at each refusal. |
| Compare all compiled reads | Not built. `SET n = n + 1 WHERE id = ?` would depend on other rows, and a trigger that reads `new.status` would join all status edits. |
| **List only the reads that keys do not cover, and compare them at a refusal** | Chosen. |

A statement whose condition states a primary key reads only the row that it changes, so the cells that it reads become keys. Every
other read is in `RowInputs`. The test of the condition accepts only a conjunction with `key = constant`. Anything else counts as a search.

These pairs are not stored while both writes are queued. A guard keeps the node from deciding the later write after a refusal, and one
pass over the outbox then makes them requirements. The pass is skipped if no later entry lacks keys, searches or copies.
Independent `checked` edits by primary key have no guard, so the usual wake is unchanged.

## After a refusal
A write that begins after a refusal cannot have read the refused write. Only a name can have outlived it.

| The new write contains | It is |
| --- | --- |
| An allocated rowid of the failed write | Refused by its call, until that write is resolved, retried or discarded |
| An explicit key, or a rowid of SQLite's own rule | Blocked until the refusal is reported (K685) |
| Neither | Independent, also if it assigns the same cell (a force of a copy then keeps its expectations, K686) |

## A wrong guess
Unique values as keys made one request's duplicate INSERT block another request's. A write now does not depend on a key that it creates
itself in the same column. For two `script` writes whose calls overlap, equal values decide nothing: a guard and a run decide.
