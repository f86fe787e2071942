# K875: a resumed import ignores a volume that has had its name meanwhile

Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** An import was interrupted. Another volume took its name and was deleted, and the import resumed. The deleted volume's tokens opened it, and a repeated remote write was applied twice.

**Cause.** An import gets its lineage when its hidden volume is created.

**Fix.** Retiring a name ends the unfinished imports to it. A repeated import then starts again, with a current lineage.

**Rejected.** Completing the lineage in the publishing commit: a second copy of the rules for `--restore` and for exempt devices.

**Test.** `security/resumed_import_accepts_token_of_namesake`.
