"""Input: a volume is exported, deleted and imported under its name. A new write with a supplied id, as JavaScript
sends each one, then goes to the import: in an outage of object storage, and after the deleted volume has lost its objects.
In the controls, the deleted volume is purged.
Expected (storage.md): commits continue in an outage, and a lost object affects only the volumes that need it.
Fault: the write searches the outcome records of the deleted volume, whose metadata is not pinned, and fails with it.
"""

import time
import uuid

import lazypage
from support import capture_error, check_result, exit_with_status, get_json, wait_until
from support.deployment import Deployment
from support.manual_cluster import list_objects, start_s3_endpoint

PIN_SECONDS = 4


def run_scenario(name: str, is_purged: bool, is_outage: bool) -> None:
    s3_mock = start_s3_endpoint()
    tuning = "[tuning]\ndisk_cache_bytes = 0\nplacement.balance_load = false\n"
    cluster = Deployment(s3_mock=s3_mock, tables=tuning)
    assert cluster.start_machines("--bootstrap")
    client = lazypage.Client(timeout=15)
    client.create_volume("jobs")
    client.execute_remote("jobs", "CREATE TABLE job(name)")
    client.execute_remote("jobs", "INSERT INTO job VALUES ('first')")
    get_json("gc", "jobs")
    deleted_paths = list_objects(s3_mock, "layers")
    client.export_file("jobs", path := cluster.create_path())
    get_json("volume", "delete", "jobs", *(["--purge"] if is_purged else []))
    client.import_file(path, "jobs")
    get_json("gc", "jobs")
    cluster.stop_machines()
    if not is_outage:
        for object_path in deleted_paths:
            s3_mock.objects.pop(object_path, None)
    assert cluster.start_machines()
    replica = lazypage.Client(timeout=15).open_replica("jobs", cluster.create_path())
    replica.sync()
    # Only the leader of the next write caches its pages, so the default node must have the shard by then.
    assert wait_until(lambda: get_json("volume", "info", "jobs")["leader"] == "node1", 60)
    time.sleep(PIN_SECONDS)
    replica.execute("INSERT INTO job VALUES ('warm')", mode="script")
    time.sleep(PIN_SECONDS)
    if is_outage:
        s3_mock.request_hook = lambda method, path: 503
    replica.execute("INSERT INTO job VALUES ('generated id')", mode="script")
    _, error = capture_error(
        replica.execute,
        "INSERT INTO job VALUES ('supplied id')",
        mode="script",
        transaction_id=str(uuid.uuid4()),
    )
    check_result(name, error is None, repr(error))
    if error:
        print("the next sync:", repr(capture_error(replica.sync)[1])[:300])
    cluster.kill_machines()


run_scenario("control: purged, outage", is_purged=True, is_outage=True)
run_scenario("deleted, outage", is_purged=False, is_outage=True)
run_scenario("control: purged, lost objects", is_purged=True, is_outage=False)
run_scenario("deleted, lost objects", is_purged=False, is_outage=False)
exit_with_status()
