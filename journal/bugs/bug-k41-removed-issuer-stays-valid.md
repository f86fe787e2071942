# K41: a removed issuer stays valid

Status: fixed

Found by a model tester of the assumptions about POSIX and SQLite. `keys remove-issuer` in a deployed key directory
exited 0, and the key's tokens still committed.

**Cause.** The command replaced a file of mode 0640 by one of mode 0600. The nodes could not read it, and kept the old
keys without limit.

**Fix.** A replaced or rotated key file keeps its owner, group and mode. After more than 10 failed reloads in a row, a
node refuses all tokens with `Unavailable` and is not ready, which also covers a file that was copied with the wrong
mode.

**Cost.** A key list that stays unreadable stops its node's service.

**Tests.** `security/removed_issuer_stays_valid_in_deployed_key_directory`, `rotation_keeps_the_modes_of_the_files`, and
the end of `reloaded_audience_applies_to_cached_tokens_and_an_invalid_file_changes_nothing`, which caught that the first
attempt checked only readiness.
