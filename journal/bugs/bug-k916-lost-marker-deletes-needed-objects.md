# K916: after the loss of a marker, the expiry deletes objects that the newest point needs

Status: fixed

**Found by** an independent test of the fix of K604.

**How it showed.** A cluster was restored from before a purge, and continued the target. The marker of its first point was lost. Each expiry then deleted the restored volume's objects.

**Cause.** A claim without a marker counts as abandoned. It was the only discontinuous point, so the oldest point alone decided what was garbage.

**Fix.** Each sweep also reads the newest point, and each point of another cluster than its predecessor.

**Rejected.** Reading the successor of each gap in the sequences: thinning makes 168 gaps a week, and each sweep would read that many whole states. Keeping a discontinuous claim
without a marker: its deletion is what voids a late marker.

**Cost.** A sweep reads one more point. While a state of the newest point is damaged, no object expires.

**Limit.** If the lost marker is that of a discontinuous point within one cluster, as after a force, an object that only the points between it and the newest need can still be deleted.

**Tests.** `recovery/lost_marker_deletes_needed_objects`, `point_of_another_cluster_than_its_predecessor_is_a_root`.
