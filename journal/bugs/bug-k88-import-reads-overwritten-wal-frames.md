# K88: an import of a live WAL file can be corrupt

Status: fixed

Found by a model tester of the assumptions about POSIX and SQLite. The volume had a killed writer's transaction, or one
table's pages in another.

**Cause.** The import scanned the log as recovery does. While a connection is open, SQLite stops at the index's
`mxFrame`, and overwrites later frames.

**Fix.** If a connection holds the `-shm` file's lock, the import stops at `mxFrame`.

**Tests.** `import_export/import_reads_overwritten_wal_frames`.
