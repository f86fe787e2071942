"""Input: all nodes of a cluster on S3 are lost during the put of a checkpoint or of a revocation.
The bucket stores an empty object for that put, as SeaweedFS does. A new cluster is rebuilt.
Expected: the rebuild recovers the volume from the last complete checkpoint.
Fault: the rebuild reads the empty object, and fails.
"""

from support import S3Cluster, check_result, describe_exit, exit_with_status, start_s3_mock

for name in ("control: no empty object", "checkpoint", "revocation"):
    s3_mock = start_s3_mock()
    cluster = S3Cluster(s3_mock)
    cluster.start_nodes("--bootstrap")
    assert cluster.run_client("volume", "create", "jobs").returncode == 0
    assert cluster.run_sql("jobs", "CREATE TABLE job AS SELECT 'first' AS name") == []
    assert cluster.run_client("gc", "jobs").returncode == 0
    assert cluster.run_client("device", "revoke", "stolen").returncode == 0
    cluster.kill_nodes()
    cluster.delete_node_data()

    with s3_mock.lock:
        if name == "checkpoint":
            newest_key = max(key for key in s3_mock.objects if "/checkpoints/" in key)
            s3_mock.objects[f"{newest_key[:-2]}ff"] = b""
        elif name == "revocation":
            newest_key = max(
                key for key in s3_mock.objects if key.count("-") == 2 and "/revocations/" in key
            )
            s3_mock.objects[newest_key] = b""
    cluster.start_nodes("--bootstrap")
    result = cluster.run_client("cluster", "rebuild", "--force")
    rows = (
        describe_exit(result) if result.returncode else cluster.run_sql("jobs", "SELECT * FROM job")
    )
    check_result(name, rows == [["first"]], rows)
    cluster.kill_nodes()
exit_with_status()
