# K416: a flush reports a sound volume as corrupt

Status: fixed, without a test that fails without the fix

Found by the promise check at `5fbfdb13`, with seed 52 on five nodes. `gc` got `Corrupt`: a page delta did not match its checksum. The volume counted as damaged, and later
committed again.

**Cause.** Inferred from the log, which also has flushes that the tail's start had passed. A flush selects its entries, and then reads their bases from the current layers. If a
cancelled flush applies in between, those bases are newer than the deltas expect.

**Fix.** The flush fails with a transient error if the tail's start has moved, and is repeated.

**Test.** None is deterministic.
