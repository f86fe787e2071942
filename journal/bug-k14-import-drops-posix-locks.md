# K14: an import drops the calling process's POSIX locks

Status: partly fixed. A thread that first opens and locks the file between the import's scan of the descriptors and its `close` still loses that lock

Found by the developers, and reproduced by a model tester of the known limits. Another process committed within the
caller's BEGIN IMMEDIATE, and its update was lost.

**Cause.** Closing any descriptor of a file releases all of the process's POSIX locks on it.

**Fix.** The import releases only its own open file description locks, and keeps its descriptors of the database and the
`-shm` file while the process has another one. They are reused or closed by a later import or export.

Never closing would remove that window, but would keep the space of every imported file after its deletion. A child
process is not available to a library on phones.

**Tests.** `known/k14_import_drops_posix_locks`.
