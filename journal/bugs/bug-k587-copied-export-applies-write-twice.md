# K587: a copy of an export has lost its mark, and its import applies a write twice

Status: fixed, except for a replica that is rolled back in place (K325)

**Found by** an independent test of the fix of K325.

**How it showed.** An export was copied with `VACUUM INTO` or SQLite's backup API, and imported into another cluster without `--restore`. A backup of a replica
committed its write from before the first sync again.

**Cause.** Only the mark made that import a restore, and both copies replace the change counter.

**Fix.** Every import stores its time. A write from before a first sync is `unknown` if it is older than that, and was sent before or is in a copy of its replica.
Any other write cannot be in the file, unless a disk image has undone its upload.

**Rejected.**

- Treating every import as a restore. On nearly every volume, a new device's first write would need a force whenever its first request is lost.
- Refusing every write from before an import, unless a flag declares a new database. That also closes the disk image's case. But a device that works offline before its volume
  is made from a template is documented, and two cases assert it.

**Cost.** A write that a device has tried to send before its volume was imported needs a force.

**Test.** `import_export/k325_unmarked_import_applies_write_twice`.
