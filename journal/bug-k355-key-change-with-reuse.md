# K355: `theirs` drops a row that takes a listed row's former key

Status: open. No attempt was made

Found by a model tester of the fix of K342. One write changes a listed row's key, and inserts a row with the old key.

**Likely cause.** `ListedKeys` moves keys only between writes, so the insert is listed as a collision with the row that has just left that key.

**Test.** `known/k355_key_change_with_reuse_drops_edits`.
