# T6: two test failures with inferred causes

Status: partly fixed. The failure of `offline_edit_survives_a_restart_and_commits_beside_another_job` did not recur in 90 runs under load.

**Found by** a review of the tests. The output of both failures was not kept, so they were run in loops on a loaded machine.

`seen_writes` then failed in two ways:
- Seed 20 got "a strict write cannot follow a queued SQL write". That is K249: 2 of 28 runs fail without its repeated sync, and 0 of 72 with it.
- Seed 13 reported a dropped write in 2 of 270 runs. In the one whose output was kept, each statement had failed a constraint or matched no row, so
  the resolution rightly left nothing. The checker took the undone changes of a failed statement for real ones, and no longer does. That check is newer
  than the original failure, whose cause therefore stays unknown.
