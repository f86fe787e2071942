# K947: `theirs` cannot end a conflict with an older, blocked write

Status: open

**Found by** `outbox/generated_concurrent_resolutions`, in 3 of about 670 rounds. One of 160 rounds failed with the same error before the fix of K767.

**How it shows.** Threads resolve, retry and force conflicts while the replica goes offline and online. A blocked write then stands behind newer refused writes of its row.
Each `theirs` fails with "may overwrite a chosen value, and cannot run on the device", although the replica is online. The error names the write to discard.

**Cause.** Unknown. `Rebase` does not run that write, so `verify_retry` refuses it. The write that its error names as its requirement has left the outbox.

**Effect on CI.** The case has 8 rounds, so about 4% of its runs fail.
