# K670: a resumed import applies a queued write twice

Status: fixed

**Found by** an independent test of the operator's tools, on release 0.4.0.

**How it showed.** A volume is moved to another cluster, and the first `lazypage import` is killed. A device then commits a `script` write from
before its first sync to the old cluster. The operator exports to the same path again and repeats the import, which resumes. A disk image of the
replica from before its upload syncs with the new cluster, and the write is applied again: an amount of 5 becomes 10, and no error is reported.
This happens with a marked export, and with `--restore`. Without the resume file, the write ends as `unknown` and the amount stays 5.

**Promise.** P2.4: such a write is not applied twice on a volume that is restored from a marked export or with `import --restore`. All clocks are right.

**Cause.** A resumed import keeps the hidden volume of the first attempt, although the file may have changed.

- `import_file_resumably` calls `has_restore_marker` only when it creates the hidden volume. If the first file had no marker, the volume is no restore at all.
  By reading, a copy of the replica or a retry after a lost reply is then applied twice too.
- `ShardState::create_volume` sets `restored_at_ms` when the hidden volume is created. A write between the two attempts is later than that, so it
  counts as newer than the file.
- By reading, `deleted_names` is also consulted only at that time.

**Fix.** The commit that publishes an import stores its time. The resume file states whether the hidden volume is a restore, and an import that differs starts again.

**Cost.** An import that release 0.4.0 has begun is not resumed.

**Test.** `import_export/resumed_import_applies_write_twice`.
