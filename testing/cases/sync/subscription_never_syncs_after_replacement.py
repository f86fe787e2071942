"""Input: a program only calls `wait_for_snapshot`. Its volume gets a new id, as after a rebuild or a force.
Expected: it gets VolumeRecreated once, as a sync or a watch does, and then the new snapshots. In the
control, the volume is undeleted and keeps its id.
"""

from support import Cluster, capture_error, check_result, exit_with_status, get_json

cluster = Cluster("--shards", "1")
for is_replaced in (False, True):
    volume = cluster.create_volume("CREATE TABLE job(name)")
    subscription = cluster.open_replica(volume).subscribe()
    cluster.client.export_file(volume, path := cluster.create_path())
    get_json("volume", "delete", volume)
    get_json(*(("import", path, volume) if is_replaced else ("volume", "undelete", volume)))
    cluster.client.execute_remote(volume, "INSERT INTO job VALUES ('new')")
    error_kinds = []
    for _ in range(5):
        report, error = capture_error(subscription.wait_for_snapshot, 30)
        if report:
            break
        error_kinds.append(error and error.kind)
    assert is_replaced or report, error_kinds
    check_result(f"is_replaced={is_replaced}: it syncs", report and report.lsn == 2, error_kinds)
exit_with_status()
