"""Input: default settings on S3, whose puts take 0.2 s. A device has queued a `script` write that changes 6 MB of pages.
It goes offline 70 times while the leader stages those pages, as on a bad network. Then it stays online and syncs.
Expected: the write commits exactly once (B2, P5.1, P7.2).
bb9feb3: it stays queued for 24 h or until another device commits, while every sync succeeds without a conflict. Each
execution stages under a new random id and never drops its chunks, so the volume's 64 upload slots (R12) are used up.
"""

import time

from support import capture_error, check_result, exit_with_status, start_call, wait_until
from support.storage import TunedCluster, start_faulty_s3_mock

s3_mock = start_faulty_s3_mock()
s3_mock.inject_fault = lambda handler: time.sleep(0.2) if handler.command == "PUT" else None
cluster = TunedCluster(s3_mock=s3_mock)
client = cluster.create_client(timeout=8)


def list_layer_objects():
    with s3_mock.lock:
        return {key for key in s3_mock.objects if "/layers/" in key}


def run_scenario(volume, interruption_count):
    client.create_volume(volume)
    replica = client.open_replica(volume, cluster.create_path())
    replica.execute("CREATE TABLE attachment(content)")
    time.sleep(5)  # The flush is over, so each new object is a staged chunk.
    replica.queue_script("INSERT INTO attachment VALUES (zeroblob(6000000))", mode="script")
    for _ in range(interruption_count):
        old_objects = list_layer_objects()
        replica.set_offline(False)
        sync_call = start_call(replica.sync)
        wait_until(lambda: sync_call.done() or list_layer_objects() - old_objects, timeout=2)
        time.sleep(0.05)
        replica.set_offline(True)
        sync_call.result()
        time.sleep(0.4)
    replica.set_offline(False)
    errors = [capture_error(replica.sync)[1] for _ in range(3)]
    states = [write.state for write in replica.list_outbox()]
    check_result(
        f"{volume}: the write is decided",
        "queued" not in states,
        f"outbox {states}; sync errors {errors}",
    )
    rows = cluster.get_json(
        "sql", volume, "SELECT length(content) FROM attachment", "--replica", cluster.create_path()
    )["rows"]
    check_result(f"{volume}: exactly one row is committed", rows == [[6000000]], rows)


run_scenario("control_5_interruptions", 5)
run_scenario("after_70_interruptions", 70)
exit_with_status()
