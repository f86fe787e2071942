# K234: FTS5 options outlive their snapshot

Status: fixed

Found by a model tester of the core. A discarded `rank` option still ordered results.

**Cause.** FTS5 reloads its options only if its own cookie differs, and two snapshots can have the same one.

**Fix.** A transaction on other content expires them.

**Cost.** One read of the options after each change.

**Tests.** `reads/full_text_settings_outlive_their_snapshot`.
