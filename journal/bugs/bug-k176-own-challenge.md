# K176: a repeated rebuild reports a running owner

Status: fixed

**Found by** a model tester of the operator's tools. It advised `--force`.

**Cause.** The interrupted request took over the storage, and its cluster then answered the second challenge.

**Fix.** The owner is read again after the challenge.

**Cost.** None.

**Tests.** `recovery/repeated_rebuild_answers_its_own_challenge`.
