# K250: the extension changes the children of another row that took a refused rowid

Status: fixed

**Found by.** A model tester of applications.

**How it showed.** An offline INSERT of the extension was refused in an implicit sync, and another device's job had its rowid.
`DELETE FROM note WHERE job_id = ?` then removed that job's note without an error.

**Cause.** A write depended on an unreported refusal only if its SQL contained the rowid. The extension derived that SQL from the
changed pages, so it had only each row's own key.

**Fix.** The derived script now has the application's WHERE clauses as reads, and its integers. Reads are searched too (K264).

**Rejected.** Searching the old rows, and blocking the first derived write after such a refusal, also passed the case. It refused
unrelated writes.

**Tests.** `extension/extension_deletes_children_of_refused_rowid`.
