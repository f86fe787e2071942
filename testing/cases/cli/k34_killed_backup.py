"""K34, part (c).
Input: `backup run` gets SIGKILL during its put of an object, a state, a claim or a marker. The bucket
stores that put whole, or as an empty object, as SeaweedFS does. A later backup completes.
Expected (O16, O27): the killed backup retains nothing in the cluster. The later one verifies, and its
expiry leaves only one restore point and that point's states.
bb9feb3: the killed backup leaves a snapshot without an expiry.
"""

import itertools
import os
import subprocess

from support import (
    EXECUTABLE,
    Cluster,
    build_visits,
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
    start_s3_mock,
)


class Bucket(dict[str, bytes]):
    """Kills `victim` during the first put whose key contains `key_part`."""

    victim: subprocess.Popen[bytes] | None = None
    key_part = ""
    is_body_lost = False

    def __setitem__(self, key: str, content: bytes) -> None:
        if self.victim and self.key_part in key:
            self.victim.kill()
            self.victim = None
            content = b"" if self.is_body_lost else content
        super().__setitem__(key, content)


cluster = Cluster("--shards", 1)
volume = cluster.create_volume(build_visits(10_000))
get_json("gc", volume)
s3_mock = start_s3_mock()
bucket = s3_mock.objects = Bucket()
os.environ.pop("AWS_SESSION_TOKEN", None)
os.environ.update(
    AWS_ENDPOINT_URL=f"http://127.0.0.1:{s3_mock.server_port}",
    AWS_REGION="test",
    AWS_ACCESS_KEY_ID="dummy",
    AWS_SECRET_ACCESS_KEY="dummy",
)


def list_retained_snapshots() -> list[object]:
    leases = get_json("lease", "list", volume)["leases"]
    return [*get_json("snapshot", "list", volume)["snapshots"], *(lease["lsn"] for lease in leases)]


def count_objects(prefix: str) -> int:
    with s3_mock.lock:
        return sum(key.startswith(prefix) and len(content) > 0 for key, content in bucket.items())


expected_snapshots = list_retained_snapshots()
KEY_PARTS = ("/objects/", "/states/", "/points/", ".complete")
for index, (key_part, is_body_lost) in enumerate(itertools.product(KEY_PARTS, (False, True))):
    name = f"{key_part} with {is_body_lost=}"
    target = ("--target", f"s3://bucket/backup{index}")
    arguments = ("backup", "run", "--once", "--retention=0s", *target)
    with s3_mock.lock:
        backup = bucket.victim = subprocess.Popen([EXECUTABLE, *arguments])
        bucket.key_part, bucket.is_body_lost = key_part, is_body_lost
    check_result(f"control: killed at {name}", backup.wait() == -9, backup.returncode)

    run_lazypage(*arguments, check=True)
    status = run_lazypage("backup", "status", "--verify", *target)
    check_result(f"{name}: the later backup verifies", not status.returncode, describe_exit(status))
    snapshots = list_retained_snapshots()
    check_result(f"{name}: no snapshot is retained", snapshots == expected_snapshots, snapshots)
    # A point has a claim and a marker. It refers to a base, at most one delta, and the revocations.
    point_count, state_count = (count_objects(f"backup{index}/{p}/") for p in ("points", "states"))
    expected_state_count = 3 if (key_part, is_body_lost) == (".complete", False) else 2
    is_swept = (point_count, state_count) == (2, expected_state_count)
    check_result(f"{name}: the target is swept", is_swept, f"{point_count=}, {state_count=}")
exit_with_status()
