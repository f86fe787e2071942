"""Input: a cluster on S3 is killed and restarted. A volume is purged while one node is down. Then the
nodes and the bucket return to an older state, beside the newer `cache/` directories.
Expected: (K20) reads after the restart need no layer from S3. The purged bytes leave each disk cache.
After the restore, queries show the restored history, although it reuses the names of objects.
"""

import contextlib
import os
import shutil
import time

from support import check_result, exit_with_status, wait_until
from support.storage import TunedCluster, start_faulty_s3_mock

s3_mock = start_faulty_s3_mock()
cluster = TunedCluster(s3_mock=s3_mock)
layer_reads: list[str] = []


def record_request(handler) -> None:
    if handler.command == "GET" and "/layers/" in handler.path and "list-type" not in handler.path:
        layer_reads.append(handler.path)


def create_volume(volume: str) -> bytes:
    """Returns the random value of its only row, which is stored uncompressed."""
    value = os.urandom(2000)
    cluster.get_json("volume", "create", volume)
    sql = f"CREATE TABLE photo(content); INSERT INTO photo VALUES (x'{value.hex()}')"
    cluster.get_json("sql", volume, sql, "--replica", cluster.create_path())
    cluster.get_json("gc", volume)
    return value


def read_value(volume: str) -> bytes:
    with cluster.create_client().open_replica(volume, cluster.create_path()) as replica:
        replica.sync()
        return replica.query("SELECT content FROM photo").rows[0][0]


def is_cached(machine_id: int, value: bytes) -> bool:
    for path in (cluster.directory / f"data/node{machine_id}/cache").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if value[500:600] in path.read_bytes():
                return True
    return False


def wait_until_cached(value: bytes) -> bool:
    """Each replica reads a small layer when it pins the layer's root."""
    return wait_until(lambda: all(is_cached(machine_id, value) for machine_id in (1, 2, 3)), 60)


def start_cluster() -> None:
    cluster.start_machines(1, 2, 3)
    assert cluster.wait_until_ready()


kept_value, purged_value = create_volume("kept"), create_volume("purged")
check_result("control: all nodes cache", all(map(wait_until_cached, [kept_value, purged_value])), 3)
time.sleep(1)  # A block's checksum is written after its content.
cluster.stop_machines(1, 2, 3)
s3_mock.inject_fault = record_request
start_cluster()
is_correct = read_value("kept") == kept_value
check_result("no layer is read after a restart", is_correct and not layer_reads, layer_reads)

cluster.stop_machines(3)
cluster.get_json("volume", "delete", "purged", "--purge")
cluster.get_json("gc", "kept")
check_result("control: the stopped node has the purged bytes", is_cached(3, purged_value), 3)
cluster.start_machines(3)
for machine_id in (1, 2, 3):
    is_erased = wait_until(lambda: not is_cached(machine_id, purged_value), 60)
    check_result(f"node{machine_id} erases the purged bytes", is_erased, is_erased)
check_result("the other volume stays cached", wait_until_cached(kept_value), 3)

assert cluster.wait_until_ready()
cluster.stop_machines(1, 2, 3)
data_directory, image_directory = cluster.directory / "data", cluster.create_path()
shutil.copytree(data_directory, image_directory, ignore=shutil.ignore_patterns("cache"))
bucket_image = dict(s3_mock.objects)
for history in ("discarded", "restored"):
    start_cluster()
    value = create_volume("later")
    check_result(f"the {history} history is cached", wait_until_cached(value), history)
    cluster.stop_machines(1, 2, 3)
    start_cluster()
    check_result(f"the {history} history is read", read_value("later") == value, history)
    cluster.stop_machines(1, 2, 3)
    print(history, sorted(key for key in s3_mock.objects if "layers/" in key))
    # The directories stay, as on a disk that returns to a snapshot.
    for path in data_directory.rglob("*"):
        if path.is_file() and path.parent.name != "cache":
            path.unlink()
    shutil.copytree(image_directory, data_directory, dirs_exist_ok=True)
    s3_mock.objects.clear()
    s3_mock.objects.update(bucket_image)
exit_with_status()
