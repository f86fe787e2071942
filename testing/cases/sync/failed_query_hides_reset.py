"""Input: a volume is deleted and created again. The call that resets the replica is a
`sync_and_query` whose query fails.
Expected: the next report has `was_reset`, and later ones do not.
Fault: no report has it.
"""

from support import Cluster, capture_error, check_result, exit_with_status

cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE job(status)")
replica = cluster.open_resident_replica(volume)
cluster.client.delete_volume(volume)
cluster.client.create_volume(volume)
_, error = capture_error(replica.sync)
check_result("control: the first sync fails", error, error)
_, error = capture_error(replica.sync_and_query, "SELECT * FROM job")
check_result("control: the query fails", error, error)
flags = [replica.sync().was_reset for _ in range(2)]
check_result("one report has was_reset", flags == [True, False], flags)
exit_with_status()
