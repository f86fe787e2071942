# K399: after two discards, the edit of a new row is blocked

Status: fixed

**Found by** a model tester of the fix of K366, which caused it.

**How it showed.** Two dependent `strict` inserts with supplied ids were discarded, oldest first. The first edit of a later row with the second
one's rowid failed with `Blocked` (W14).

**Cause.** The dependent counted as holding void rows, so its discard made its own rows void.

**Fix.** That excludes a write that was queued until its requirement failed. One that holds void rows is cancelled from its submission on.

**Test.** `outbox/discard_blocks_edit_of_new_row`.
