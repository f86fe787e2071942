# K998: `--at` selects a wrong snapshot after a clock was corrected by over an hour

Status: fixed

**Found by** an independent test of the core. It is what the fix of K592 had left.

**How it showed.** After a clock that was 2 hours ahead, `--at` the present omitted all later commits. After one that was 4 hours behind, the snapshot had a commit from 3 hours after the time.

**Cause.** The lookup is a binary search, and a commit's time may be over an hour before its predecessor's.

**Fix.** A volume records each such commit, from cluster version 5 on, and the search covers only one ascending run. If the clock has read the time twice, the times do not show
which reading was right. The lookup then fails, and names the LSN. The exception is a run that ends after the present, which must be the wrong one.

**Not covered.** Corrections before cluster version 5 have no record.

**Test.** `storage/time_lookup_after_corrected_clock`. A unit test compares the choice with a scan, for all sequences of 6 commits with 4 times.
