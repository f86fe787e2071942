"""Input: a cluster with shard_count = 8 has 8 volumes. Its servers are restarted with a cluster.toml
that has shard_count = 4. The operator then runs a backup, and `volume create` for each name.
Expected: the servers refuse the file or ignore the value, which is "fixed at creation". A backup that
exits 0 has every volume (O16), an acknowledged row stays readable (B1), and a name has one volume.
bb9feb3: the servers become ready. The backup exits 0 without the volumes of shards 4
to 7. Those give VolumeNotFound, and `volume create` makes a second volume with the same name, whose
acknowledged rows cannot be read once shard_count is corrected.
"""

import json

from support import check_result, exit_with_status
from support.backup import count_backed_up_volumes
from support.deployment import Deployment

VOLUMES = [f"customer{index}" for index in range(8)]
deployment = Deployment(shard_count=8)


def restart_servers(shard_count):
    deployment.stop_machines()
    deployment.shard_count = shard_count
    deployment.write_cluster_file()
    return deployment.start_machines(timeout=20)


def check_backup(label):
    volume_count = count_backed_up_volumes(deployment.create_path())
    is_correct = volume_count in (None, len(VOLUMES))
    check_result(f"{label}: a successful backup has every volume", is_correct, volume_count)


assert deployment.start_machines("--bootstrap")
for volume in VOLUMES:
    deployment.run_client("volume", "create", volume, check=True)
    assert (
        deployment.run_sql(volume, "CREATE TABLE job(name); INSERT INTO job VALUES ('old')") == []
    )

assert restart_servers(shard_count=8)
check_backup("control, same shard_count")

acknowledged_volumes = []
if restart_servers(shard_count=4):
    check_backup("changed shard_count")
    results = {it: deployment.run_sql(it, "SELECT * FROM job", "--timeout=3s") for it in VOLUMES}
    missing_volumes = [name for name, rows in results.items() if "VolumeNotFound" in str(rows)]
    check_result("no existing volume gives VolumeNotFound", not missing_volumes, missing_volumes)
    for volume in missing_volumes:
        deployment.run_client("volume", "create", volume)
        if (
            deployment.run_sql(volume, "CREATE TABLE job(name); INSERT INTO job VALUES ('new')")
            == []
        ):
            acknowledged_volumes.append(volume)

assert restart_servers(shard_count=8)
listing = json.loads(deployment.run_client("volume", "list", "--json", check=True).stdout)
names = [volume["name"] for volume in listing["volumes"]]
check_result("each name has one volume", names == VOLUMES, names)
for volume in acknowledged_volumes:
    rows = deployment.run_sql(volume, "SELECT * FROM job")
    check_result(f"{volume} has its acknowledged row 'new'", ["new"] in rows, rows)
exit_with_status()
