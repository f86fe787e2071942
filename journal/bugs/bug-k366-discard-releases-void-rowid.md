# K366: after a discard, a void rowid reaches another row

Status: fixed

**Found by** a model tester of the fix of K324. The fixer found the second form by reading.

**How it showed.** A DELETE by a rowid that the device had shown and not committed removed another device's row, without any error
(W14, W17). Before that, the application had discarded a write with a supplied id: one that contained that number, or the insert itself,
which another replica had committed with another rowid.

**Cause.** A discard dropped the entry's shown rows. These included the void rows that it held until its refusal was reported.

**Fix.** The discard of an unreported entry makes those rows void again. A discarded entry keeps its shown rows until its outcome is known.

**Cost.** The rowids that such an unreported write has inserted itself are void too, so each can block one later write.

**Test.** `rowids/discard_releases_void_rowid`.
