# K304: large script blocks volume in outage

Status: open

Found by a model tester of the core. In a storage outage, a script that changes over 4 MiB delays each other commit of its volume by 30 s.

- Promise: S1 (commits continue; staged commits get `Unavailable`), R6. Found by tester core on 110fda1a; 2 of 2 runs, control passes.
- Trigger: S3 answers 503. One device with a `submit` token has a queued `script` write that changes over 4 MiB, and keeps syncing.
  Each one-row commit of another device then takes 28 to 29 s instead of 0.01 s, for as long as the outage lasts. No data is lost.
- Cause: `submit_long_script` (crates/node/src/operations/script_write.rs) calls `stage_changes` while it holds the `Turn`. The put is
  retried for up to 60 s, so only the sender's own timeout (30 s) frees the turn. Its next sync takes the turn again.
- Suggested fix: fail with `Unavailable` before staging while the shard has a storage fault, and bound each put under the turn to a few seconds
  without progress.

Its test, and any candidate fix, are in the patches of `unmerged/`.
