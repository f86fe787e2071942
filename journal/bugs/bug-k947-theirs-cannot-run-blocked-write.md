# K947: `theirs` cannot end a conflict with an older, blocked write

Status: fixed

**Found by** `outbox/generated_concurrent_resolutions`, in 3 of about 670 rounds. One of 160 rounds failed with the same error before the fix of K767.

**How it shows.** Threads resolve, retry and force conflicts while the replica goes offline and online. A blocked write then stands behind newer refused writes of its row.
Each `theirs` fails with "may overwrite a chosen value, and cannot run on the device", although the replica is online. The error names the write to discard.

**Cause.** A force makes a write a `script` write without a recording. If a requirement then fails, the forced write is blocked, and a rebase runs it as *unchecked*.
Once that requirement is forced or discarded, the `Blocked` error counts as the write's own refusal. It was then neither unchecked nor recorded, so no rebase ran it.

`verify_retry` refused `theirs` and supplied values. `mine` queued it unchanged behind the newer writes, so its older value replaced theirs.

**Fix.** A blocked `script` write without a recording is unchecked, whether or not its requirement is still in the outbox.

**Wrong guess.** A blocked `checked` write whose requirement was forced: 8 such sequences all resolved. 200 rounds of the generator on the old code, with forces in each, did not fail either.

**Limit.** A forced write with a refusal of its own still does not run in a rebase. `theirs` then names it as the write to discard.

**Test.** `outbox/k947_theirs_beside_blocked_force`, whose 3 checks fail without the fix.
