# K675: `finish-upgrade` succeeds for 3 s after a node has stopped

Status: fixed

**Found by** an independent test of the operator's tools, on release 0.4.0. The test hook `cluster-version-increment` stood in for a later release.

**How it showed.** All nodes run the later release. One that does not lead the metadata group is stopped for its rollback, or is killed. A `cluster finish-upgrade` right
afterwards raises the version and exits with 0. The earlier release then exits on that machine. No data is lost, but the rollback is impossible.
The same can happen if the later release has just crashed there.

**Promise.** U2: the command refuses, and names the node, while one is down.

**Cause.** `check_version_support` trusts `is_live`, which holds for six heartbeat intervals after the last heartbeat, also after an orderly exit.

**Fix.** The metadata leader requires from each node a heartbeat that has arrived after the request, and waits two intervals for those.
A stop during the command itself cannot be excluded.

**Test.** `upgrade/finish_upgrade_accepts_stopped_node`.
