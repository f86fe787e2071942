# K14: an import drops the calling process's POSIX locks

Status: fixed

Found by the developers, and reproduced by a model tester of the known limits. Another process committed within the
caller's BEGIN IMMEDIATE, and its update was lost.

**Cause.** Closing any descriptor of a file releases all of the process's POSIX locks on it.

**Fix.** The import releases only its own open file description locks, and keeps its descriptors of the database and the
`-shm` file while the process has another one. They are reused or closed by a later import or export.

Never closing would remove that window, but would keep the space of every imported file after its deletion. A child
process is not available to a library on phones.

The scan alone lost the write locks of new connections in 25 of 100 imports, with 3,400 open descriptors. A file is now
closed only if nobody has a lock on it, and under a shared lock of the whole file, which excludes a write lock. Excluding a
read lock would need an exclusive lock, and so write access, which an import must not need and which copies the file on
an overlay file system.

The first version took that lock through the old descriptor, and a forked process kept it for ever
(`import_export/import_leaves_lock_in_forked_process`). It now uses a new one, which needs `/proc`; on Apple's systems the
remaining window also applies to write locks.

**Tests.** `import_export/k14_import_drops_posix_locks` and `import_export/k14_import_drops_lock_of_new_connection`.

**Second fix.** On Linux a POSIX lock belongs to a descriptor table. The file is now opened, read and closed on a thread that has its
own, from `close_range` with `CLOSE_RANGE_UNSHARE`. An import therefore reads on one thread; the effect on its speed was not measured.
`import_export/k14_lock_taken_before_close` takes a lock within the window. `import_export/k14_without_close_range` does the same without that call.

**Failed attempt.** A copy of `descriptor.rs`, built alone with stubs for the lock calls, kept each descriptor until its file was deleted. With a limit of
256 descriptors it failed after 251 of 300 files; unchanged, it opened all. A bounded list would only move the window to a later import, and was not tried.

**Third fix.** Without `close_range`, a descriptor stays open until its file is deleted, and the scan and its guard locks are gone.
No window remains, because nothing is closed. The list is bounded by a refusal instead of a close: at 128 descriptors, an import of a further
file gets `LimitExceeded`. `close_imported_files` lets a bulk importer declare that it has no connection. The command imports one file per process.
