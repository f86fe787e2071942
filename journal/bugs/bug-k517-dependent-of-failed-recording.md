# K517: a write that depends on a refused one commits on another device's row

Status: fixed

**Found by** an independent test of the node's limits, on release 0.4.0.

**How it showed.** Without the pages of `job`, a device queued "give job 500 the code J77" and "complete job J77". The first was refused for UNIQUE. The second committed on job 77.

**Cause.** `record_writes` skipped a failed recording, so no later write required it. The device omitted its guard, because it expected the node to derive the dependency. A `script` write whose run failed on the device was also treated as having written nothing.

**Fix.** The node adds a guard for each undecided write whose run fails, also in a prelude. The later writes then stay undecided unless that write succeeds. The device blocks those whose accesses overlap, or that state a value which the failed write may have stored as a key. A failed write whose call is still waiting blocks nothing, because nobody has seen it.

**Rejected.** Always keeping the guards of the device would disable `commit_without_recording`, and would not protect devices of 0.4.0. Always leaving the later writes undecided costs a round trip when the earlier write succeeds on the head.

**Cost.** One further exchange after each failed recording.

**Test.** `outbox/dependent_of_failed_recording_changes_other_row`, `outbox/generated_dependencies`.
