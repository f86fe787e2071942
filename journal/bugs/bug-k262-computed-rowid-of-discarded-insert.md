# K262: a write that computed the rowid of a discarded insert commits on another row

Status: fixed

**Found by.** A model tester of applications.

**How it showed.** After the discard of a `strict` insert, a later write that had found its row by `last_insert_rowid()` or `max(id)`
committed on another device's row.

**Cause.** Only literals and parameters counted as naming a rowid.

**Fix.** The connection's last rowid counts too, and so do the keys and the stored values of the write's recording.

**Cost.** A dependent that may read the table and stores the same number by chance can only be discarded. Timestamps are exempt.

**Tests.** `extension/discarded_insert_releases_write_to_other_row`, `rowids/day_of_month_counts_as_void_rowid`.
