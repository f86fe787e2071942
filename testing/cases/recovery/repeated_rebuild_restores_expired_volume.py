"""Input: a rebuild recovers `jobs`, and fails for `parts`, whose layer object is missing. `jobs`
gets a further commit, is deleted, and is purged after `deleted_volume_retention`. The operator then
restores the missing object, and repeats the rebuild as its message says.
Expected: only `parts` is recovered; `jobs` stays purged (O14, O23).
bb9feb3: `apply_expiry` in crates/shard/src/state/mod.rs leaves no tombstone, so the rebuild adopts
`jobs` again. It is live under the same id at an earlier LSN, without the acknowledged commit.
"""

from support import check_result, exit_with_status, get_json, start_s3_mock, wait_until
from support.deployment import Deployment

for name, delete_flags in (("control: --purge", ["--purge"]), ("purged by expiry", [])):
    s3_mock = start_s3_mock()
    deployment = Deployment(tables='[tuning]\ndeleted_volume_retention = "2s"', s3_mock=s3_mock)
    assert deployment.start_machines("--bootstrap")
    layer_keys = {}
    for volume in ("jobs", "parts"):
        deployment.run_client("volume", "create", volume, check=True)
        assert deployment.run_sql(volume, "CREATE TABLE note AS SELECT 'private' AS body") == []
        deployment.run_client("gc", volume, check=True)
        with s3_mock.lock:
            layer_keys[volume] = {key for key in s3_mock.objects if "/layers/" in key}
    deployment.kill_machines()
    deployment.move_node_directories()
    missing = {key: s3_mock.objects.pop(key) for key in layer_keys["parts"] - layer_keys["jobs"]}
    assert deployment.start_machines("--bootstrap")
    assert deployment.run_client("cluster", "rebuild", "--old-cluster-is-stopped").returncode == 1

    assert deployment.run_sql("jobs", "DELETE FROM note") == []
    deployment.run_client("volume", "delete", "jobs", *delete_flags, check=True)
    assert wait_until(lambda: not get_json("volume", "list", "--deleted")["volumes"])
    with s3_mock.lock:
        s3_mock.objects.update(missing)
    deployment.run_client("cluster", "rebuild", "--old-cluster-is-stopped", check=True)
    volumes = [volume["name"] for volume in get_json("volume", "list")["volumes"]]
    rows = deployment.run_sql("jobs", "SELECT body FROM note")
    check_result(f"{name}: only parts exists", volumes == ["parts"], f"{volumes}; jobs: {rows}")
    deployment.kill_machines()
exit_with_status()
