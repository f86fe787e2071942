# K120: the browser's math functions differ from the servers'

Status: fixed. Every build has the same functions: [portable-math.md](../decisions/portable-math.md).
The last section covers indexes that other code has built. The others describe the first fix.

**Found by.** A model tester of the browser package, in Chromium at release 0.2.0.

**How it showed.** An index on `ln(x)` found 187 of 200 rows in the browser. Read tokens and `checked` writes got
`Conflict` without another writer.

**Cause.** SQLite calls the C library, which is glibc on the servers and Rust's port of musl on wasm32. Neither is
correctly rounded.

**Fix.** glibc is close to correct rounding, so the browser now uses the correctly rounded functions of the crate
`pxfm`, and glibc's formula for `log10` (`src/math.rs`).

**Cost.** 63 KB after gzip.

**Tests.** `browser/browser_math_functions_differ_from_server` passes, but only because none of its arguments is among
the rest. `browser/browser_math_functions_differ_in_last_bit` shows what remains.

**Attempts.** Matching glibc exactly would need its code, which is under the LGPL. One library in every build of
lazypage would make the browser and the servers agree. It was not chosen: the servers would then miss rows, at the rates
of the second column below, in the indexes that earlier releases, imported files and the extension's host have computed
with glibc. It needs a REINDEX at each upgrade and import, and the same functions in the host's SQLite.

Results that differ from glibc 2.36 on x86-64, of 999,999 evenly spaced arguments, in a native program:

| Function | `pxfm` | `libm`, the port of musl |
| --- | --- | --- |
| `ln` | 137 | 34,431 |
| `exp`, `pow` | 774, 811 | 96,576, 101,140 |
| `sin`, `cos`, `tan` | 1,429, 1,339, 2,449 | 30,211, 30,719, 35,632 |
| `asin`, `acos` | 1,493, 1,103 | 59,305, 54,484 |
| `atan`, `atan2` | 810, 993 | 62,010, 125,270 |
| `log2` | 261 | 2,302 |
| `log10` (neither is used) | 70,543 | 70,195 |
| `sinh`, `cosh`, `tanh` (not replaced) | 260,571, 216,969, 109,946 | 1,029, 86,421, 77,603 |

## Indexes that other code has built

With two libraries, the portable one and the C library, these paths remained.

| Path | Before | Now |
| --- | --- | --- |
| An ordinary database beside a volume, on one connection of the extension | One library served all statements of a transaction. A lookup missed 10 of 200 rows, and a write damaged the file's index. | Fixed: each statement gets the library of the math indexes that it opens. |
| `INSERT ... SELECT *` between the two | SQLite copied the index entries, so the volume's index was wrong for all devices. | Refused, as is any statement that opens math indexes of both. |
| The backup API | The copy kept the C library. An export after `REINDEX` kept its marker, and so got the wrong library. | Fixed: the commit rebuilds the indexes, as an import does. |
| An export after `REINDEX`, by raw pages or with a function of the application | It kept its marker, and found 464 of 500 rows. Plain SQLite found all. | Fixed: the marker is valid only with the change counter that it was set with. |
| A snapshot from before 0.4.0, raw pages of an ordinary file, an index that needs a function of the application | The C library | Unchanged; see the proof. |

**The library of a statement.** `EXPLAIN` lists the b-trees that it opens. That runs only if several databases are locked, once for each run.

| Option | Verdict |
| --- | --- |
| Choose by the locked databases | A transaction that has read both databases could use neither index. |
| Fail only where the two results differ | Unsound. SQLite takes an expression's value from its index, and then calls no function. The join of two indexes and the copy of entries call none at all. |
| Make the planner ignore one index | The host's SQLite has no such setting. |
| Rebuild the volume's indexes after a copy of entries | It would fetch whole tables, and an open cursor would keep stale pages. |
| Choose by the opened indexes, and refuse a mix | Chosen. No library is right for a mix. |

A mix without a function call is noticed when the VFS sees the root page of a math index. It sees a write cursor's page only once per
transaction, so the trace checks later statements. Without the trace, the COMMIT fails unless each other locked database was seen to have no
math index. The schema cannot be queried at that point: a query that ends during a COMMIT starts that commit again.

**Proof for the last row.** These snapshots have no valid marker.

1. Without a marker, native clients, servers and the extension call the same C library functions as plain SQLite on that machine. So a query
   returns what plain SQLite returns there for the same bytes, which is what P3 promises. `extension/math_indexes_of_other_code` compares
   the results bit by bit, and `writes/math_indexes_find_all_rows` does the lookups in a snapshot of 0.3.0.
2. Rows are missed only if the reader's C library differs from the builder's. Plain SQLite has the same fault when the file moves to that machine.
   A browser has no glibc. It uses the portable library, which differs from glibc less often than that of plain SQLite on wasm32, or
   equally often (the table above).
3. No reader can do better. The bytes do not name the builder's library. P3 forbids changing a past snapshot or the pages of a raw commit, and
   the servers do not have the application's function.

The guarantees state this limit under P3.
