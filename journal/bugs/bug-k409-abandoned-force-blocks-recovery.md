# K409: after an abandoned force, `cluster recover` cannot end a halt

Status: fixed

Found by a model tester of the fix of K390. A forced node served and lost its disk, and the others continued on their old ones. One dead machine and one restart then
halted the cluster, and `cluster recover` failed.

**Cause.** The marker of the force makes two voters wait for every member. A recovery never excused a lost learner, since it might have replaced a voter.

**Fix.** It is excused if the marker of a replacement is known to be absent. The halt until `cluster recover` remains as the cost of K390.

**Test.** `recovery/abandoned_force_blocks_recovery`.
