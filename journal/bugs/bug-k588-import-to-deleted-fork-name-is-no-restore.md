# K588: an import to a deleted fork's name applies a queued write twice

Status: fixed

**Found by** an independent test of backups, on release 0.4.0.

**How it showed.** A fork was exported, deleted, and imported from a compacted file. A copy of a replica committed its write from before the first sync again.

**Cause.** The fork's shard recorded the deleted name, and the import asked the name's home shard.

**Fix.** The retired name on the home shard states whether its volume had a commit. An import to such a name is a restore.

**Test.** `import_export/import_to_deleted_fork_name_applies_write_twice`.
