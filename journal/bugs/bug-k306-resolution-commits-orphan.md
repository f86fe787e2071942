# K306: resolving an offline COMMIT commits an orphan

Status: fixed

Found by a model tester of the clients, in the extension: 9 of about 1,700 random races, with `mine`, `theirs` or values. Replacing a job's notes, or an UPDATE that assigns every column, sufficed. The fixer found three more forms: each device changes one column of a composite key; and `mine` overwrites, or deletes, a UNIQUE parent key that the other device has changed and referenced.

**Cause.** The derived script runs with foreign keys off, and had guards only for the values whose count the COMMIT had changed. A resolution stores and removes other values too.

**Fix.** `orphans.rs` selects each written child by its key, and checks the values that are stored there. For a parent key other than the primary key, a leading query detects another device's value, and only then are all children of that foreign key checked.

**Cost.** The script also holds the keys of those rows. After another device has changed such a parent key, the conflict lists one more read, `theirs` can need a second resolution, and an older orphan of that foreign key refuses the write. COMMITs that an earlier build has queued keep their old guards.

**Tests.** `extension/resolution_commits_orphan`.
