# K214: a backup omits the minimum version of the exported schema

Status: fixed

Found by a model tester of the operator's tools. After a migration during the backup and a restore, an outdated write
committed.

**Cause.** All settings were read before the first export.

**Fix.** Each volume's settings are read after its export, and its id must be unchanged.

**Tests.** `recovery/backup_omits_minimum_user_version_of_exported_schema`.

**Independent check.** A model tester showed that this first fix paired an old schema with a new minimum
(now part of the same case). The minimum is now read before and after the snapshot, which is
repeated if they differ.
