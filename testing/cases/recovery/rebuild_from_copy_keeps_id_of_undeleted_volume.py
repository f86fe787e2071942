"""Input: the bucket is copied while a volume is deleted. The volume is undeleted and written, and a
device and a feed reader see those commits. The cluster is rebuilt from the copy, and the volume is
undeleted and written again.
Expected: neither gets data of the new history under its old id and LSN. In the control, the volume is
not deleted.
"""

from support import (
    build_series,
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
    start_s3_mock,
)
from support.deployment import Deployment

VOLUMES = ("control", "undeleted")
SETUP_SQL = f"""CREATE TABLE job(id INTEGER PRIMARY KEY, status, note); {build_series(4000)}
    INSERT INTO job SELECT n, 'open', randomblob(2500) FROM series"""
QUERY = "SELECT status FROM job WHERE id IN (1, 3000)"


def set_statuses(volume: str, status: str) -> None:
    get_json("sql", volume, "--remote", f"UPDATE job SET status = '{status}' WHERE id IN (1, 3000)")


s3_mock = start_s3_mock()
deployment = Deployment(s3_mock=s3_mock)
assert deployment.start_machines("--bootstrap", timeout=90)
for volume in VOLUMES:
    get_json("volume", "create", volume)
    get_json("sql", volume, "--remote", SETUP_SQL)
get_json("volume", "delete", "undeleted")
get_json("gc", "control")
with s3_mock.lock:
    copied_objects = dict(s3_mock.objects)
get_json("volume", "undelete", "undeleted")

replicas, positions = {volume: deployment.create_path() for volume in VOLUMES}, {}
for volume in VOLUMES:
    set_statuses(volume, "lost")
    get_json("sql", volume, "SELECT status FROM job WHERE id = 1", "--replica", replicas[volume])
    info = get_json("volume", "info", volume)
    positions[volume] = ("--since", info["lsn"], "--id", info["volume_id"])

deployment.kill_machines()
deployment.move_node_directories()
with s3_mock.lock:
    s3_mock.objects = copied_objects
deployment.start_machines("--bootstrap", timeout=0)
get_json("cluster", "rebuild", "--old-cluster-is-stopped", "--timeout=120s")
get_json("volume", "undelete", "undeleted")

for volume in VOLUMES:
    set_statuses(volume, "new")
    set_statuses(volume, "newer")
    for name, arguments in (
        (
            "a read without a sync",
            ("sql", volume, QUERY, "--no-sync", "--replica", replicas[volume]),
        ),
        ("the feed", ("feed", "read", volume, *positions[volume])),
        ("a sync", ("sync", volume, "--replica", replicas[volume])),
    ):
        result = run_lazypage(*arguments)
        is_refused = "VolumeRecreated" in result.stderr
        assert is_refused or volume != "control" or name == "a sync", describe_exit(result)
        if name != "a sync":
            check_result(f"{volume}: {name} is refused", is_refused, describe_exit(result))
        else:
            print(describe_exit(result))
exit_with_status()
