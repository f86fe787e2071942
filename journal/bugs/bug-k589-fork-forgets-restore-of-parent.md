# K589: a fork of a restored volume applies a queued write twice

Status: fixed

**Found by** an independent test of backups, on release 0.4.0.

**How it showed.** A volume was restored from an export, and then replaced by its own fork. A copy of a replica committed its write from before the first sync again.

**Cause.** A fork counted as restored only if its parent had itself committed such a write.

**Fix.** A fork inherits its parent's times of import and of restore.

**Cost.** As on that parent, a new device's first write needs a force if its first request is lost.

**Test.** `import_export/fork_of_restored_volume_applies_write_twice`.
