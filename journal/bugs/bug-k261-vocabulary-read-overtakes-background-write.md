# K261: a read of `fts5vocab` overtakes a background write

Status: fixed

**Found by.** A model tester of applications.

**How it showed.** A write that read an `fts5vocab` table committed before the background write whose trigger changed that index.

**Cause.** SQLite reports no write of a table whose rows describe other tables.

**Fix.** A write that reads `fts5vocab`, `fts4aux`, `dbstat`, `sqlite_sequence` or a shadow table counts as reading every table.

**Cost.** Such a write waits for background uploads.

**Tests.** `outbox/read_of_fts5vocab_overtakes_background_write`, `outbox/read_of_shadow_table_overtakes_background_write`.
