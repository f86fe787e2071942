# K407: `quick_check` in the extension reports a missing page as corruption

Status: fixed

Found by a model tester of the fix of K376. Offline, with an index that was not resident, the check gave the row "Page 3: unable to get the page".

**Cause.** SQLite's b-tree check turns a failed read into a result row.

**Fix.** A failed read interrupts a running check.

**Cost.** The check can fail with `SQLITE_INTERRUPT`. So can the connection's other statements, until its open cursors are closed.

**Test.** `extension/missing_page_reports_corruption`.
