# K381: `gc` fails with `Internal` after an overlapping one was cancelled

Status: fixed

Found by the promise check, with seed 32, while a model developer checked the fix of K362. One `gc` returned "the compaction inputs are no
longer in the manifest". No data was affected.

**Cause.** A call that is cancelled after it has proposed its compaction frees the volume for the next plan before that proposal is applied.
The shard rightly refuses the second compaction, but as `Internal`. The test shows this sequence. The run's logs do not show which one it had.

**Fix.** That refusal is `Unavailable`, so the client repeats the call.

**Test.** `a_collection_that_overlaps_a_cancelled_one_can_be_repeated`.
