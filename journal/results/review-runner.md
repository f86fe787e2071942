# Independent review of the script runner against P8 and P9

The reviewer had written none of `crates/script` or `core/src/script`. It read the rowid allocator and hook, the change
tracker, the digests, the dependency keys, the settings, the time zone and the authorizer. It confirmed each suspicion with
the command line on a local cluster, in `checked` mode with one offline device and one other writer. It only read the
SQLite patch for writes on partial replicas, without a finding.

## Found
| Input | Result before the fix | Cause |
| --- | --- | --- |
| A queued parent with the key 3, `'C-17'`, a NOCASE key or a UNIQUE column, then its child; another device takes that key | The parent is refused, and the child commits under the other device's row | Dependencies were recognized by the shape of a value |
| A queued child of row 1; another device deletes row 1, and SQLite reuses the rowid | The child commits under the new row | Only an UPDATE was checked for a reused rowid |
| Two rows of a sequential table, then `UPDATE ... WHERE id % 2 = 0` in the same write | The server updates the other row | Both rows had the same masked rowid in the digest |
| One statement toggles a value twice; another device toggles it once | It commits, with another final value than on the device | The digest is a sum, without the order of one row's changes |
| `INSERT ... SELECT *` after a column was added to both tables | It commits a value that the device never saw | Only a delete checked added columns |
| "Keep mine" on a row whose rowid was reused, before or after the conflict was shown | The new row is updated | The resolution is recorded on a later snapshot, and compares the assigned columns only |
| A retry without force after the volume was re-created with other rows | Another row with that rowid is updated | The retry takes the new volume's LSN, after which no rowid counts as reused |

The reviewer ran all inputs again after the fixes. Each was refused, except `INSERT ... SELECT *`. An insert is now
checked like a delete. That first refused every queued insert after a table was rebuilt with a new column whose default is an
expression. Only a wildcard can fill a column that the SQL does not name, so other direct inserts are no longer checked.

## Tried without a finding
A retry after a reused rowid; REPLACE and swapped rowids; generated and added columns; the column order of WITHOUT ROWID
tables; `RAISE(IGNORE)` in a new trigger; 1 against 1.0; `localtime` in a trigger, and in 2056; R*Tree rows and auxiliary
columns; rowids of FTS4 and FTS5; AUTOINCREMENT; savepoints; a table rebuild against a new index; read tokens with pragmas
and ordered subqueries; six spellings of `defer_foreign_keys = OFF` with a `submit` token.
