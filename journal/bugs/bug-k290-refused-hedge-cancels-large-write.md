# K290: a refused hedge cancels a large write that a node has admitted

Status: fixed

**Found by** CI, in which `transaction_with_100_mb_of_parameters_commits_with_a_submit_token` failed once.

**How it showed.** On a busy machine the write ended with `Overloaded: request_memory_bytes has no room for 500000500 more bytes`,
although it was the cluster's only request. With six copies of the test on two cores, three failed.

**Cause.** A request that hears no `Progress` for a second is hedged. The hedge reaches the same leader, which has no memory for a
second copy. The transport ignored a hedge's `Error(Overloaded)`, but this refusal comes as `Undecided`, which counted as an answer.
It won, and cancelled the admitted attempt. Each retry could end in the same way, so the write never committed.

**Wrong guess.** That the device's timeout of 30 s cancelled a run that was still working. That timeout only ended the series of retries.

**Fix.** `is_overload_refusal` covers both forms. The browser's transport does not hedge. With six copies on two cores, 18 of 18 runs pass.

**Test.** `overloaded_attempt_does_not_cancel_an_admitted_one`, which fails without the fix. The test with 100 MB is unchanged.

**CI.** `.ci/run` now runs the Rust tests after the other checks, where it ran them beside ten cold builds. That changes no test.
