# K216: an export replaces an open WAL database

Status: fixed

Found by a model tester of the operator's tools. The file was malformed after that program's next commit.

**Cause.** An empty `-wal` file was ignored, and the check ran only at the start.

**Fix.** The export is refused while a connection holds the `-shm` file, and checks again before it replaces the file.

**Tests.** `import_export/export_replaces_open_wal_database`.

**Independent check.** A model tester showed that exclusive locking mode has no `-shm` file
(`import_export/export_replaces_wal_database_without_index`). The check now uses the database's own lock. A connection that has
not read yet holds no lock, and cannot be detected.
A second tester showed that an unlinked database needs the `-shm` lock after all
(`import_export/export_ignores_open_wal_of_deleted_database`), so both are tested.
