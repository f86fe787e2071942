# K1013: a fork of an imported volume at LSN 0 refuses every write

Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Each write to such a fork got `OutcomeUnknown`, in every mode. No release had this bug.

**Cause.** The fork inherited the time of its parent's import. An imported volume has outcome records from LSN 1 on, and a write on LSN 0 is older than that.

**Fix.** A fork at LSN 0 does not contain the imported file, and so does not inherit that time.

**Test.** `import_export/empty_fork_of_import_refuses_writes`.
