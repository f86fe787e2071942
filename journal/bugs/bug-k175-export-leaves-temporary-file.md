# K175: a failed export leaves a hidden copy

Status: fixed

Found by a model tester of the assumptions about POSIX and SQLite. EIO or a kill in the last fdatasync left the whole
database under a hidden name.

**Cause.** atomic-write-file links, syncs and then renames.

**Fix.** The export syncs first, and links the file directly under its name. To replace an existing file, Linux needs a
link and a rename, so a kill between those two calls still leaves the temporary name.

**Tests.** `import_export/export_leaves_temporary_file`.
