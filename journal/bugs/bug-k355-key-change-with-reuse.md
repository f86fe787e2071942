# K355: `theirs` drops a row that takes a listed row's former key

Status: fixed

Found by a model tester of the fix of K342. One write changes a listed row's key, and inserts a row with the old key. A model developer's
random writes showed the same for an unlisted row, for a deleted one, and for the edits of the new row.

**Cause.** Each row of a write was looked up in the state before that write, so the insert collided with the row that had just left its key.
A choice also protected that key for the whole write.

**Fix.** A row that takes a key which its write has vacated is a new row. `vacated_keys.rs` ends the protection of a key when the run has
moved its row. `ListedKeys` also follows a deleted row, and one that takes a listed key.

**Cost.** None known.

**Tests.** `conflicts/k355_key_change_with_reuse_drops_edits` and `conflicts/resolution_follows_row_identity`.
