# K376: `integrity_check` in the extension reports corruption of a sound volume

Status: fixed. The VFS now reports page accesses: [extension-page-accesses.md](../decisions/extension-page-accesses.md).

Found by a model tester of the clients. After an offline `lazypage_submit` on a volume with `auto_vacuum`, the check gave "Page 2 is never used", and `PRAGMA auto_vacuum` gave 0.

**Cause.** Such a write leaves a partial view with `auto_vacuum` off. Only the bundled SQLite refused to check it, and that reported 0 too.

**Fix.** The extension fails these checks when they take the lock, compile or start. `PRAGMA auto_vacuum` fails too, in every client. A VFS could answer it only as text.
Without the trace, the progress handler interrupts a check that was prepared earlier.

**Cost.** Outside the extension, that pragma also fails on a partial view of a volume without `auto_vacuum`. A backup of a partial view still fails, since its pages are no valid database.
On a partial view, a connection without the trace that has compiled a check runs its queries more slowly: 3.9 s instead of 0.22 s for a join of 600,000 rows, in a development build with 100 cached statements.

**Test.** `extension/partial_view_reports_corruption`, `extension/prepared_check_reports_corruption`. `extension/k376_prepared_check_under_own_trace` shows what remains.
