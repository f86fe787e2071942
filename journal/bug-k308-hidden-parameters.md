# K308: hidden parameters

Status: open

Found by a model tester of the clients. In better-sqlite3, recovery can lose a deleted and reinserted WITHOUT ROWID row, and does not check a contentless FTS search.


- Promise: P7.2, P8.1, C33. The conflict has no rows, so the manual's automatic recovery commits. It needs neither an own function nor a trace callback, unlike K70. The .mjs file beside the script needs better-sqlite3.
- Cause: By reading: (1) with a truncated parameter, a WITHOUT ROWID table has no replayed events, and row_changes/reads.rs collect_reads scans it only for REPLACE or assignments, not for DELETE plus INSERT of equal values. (2) The fallback scan of a contentless FTS table returns only NULLs, so it misses a changed document; any number parameter selects that fallback.

Its test, and any candidate fix, are in the patches of `unmerged/`.
