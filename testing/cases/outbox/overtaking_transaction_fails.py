"""Input: a device queues a photo with background=True on a slow link, and updates a job in an
interactive `strict` transaction. It goes offline before the commit, or another device commits
during the upload.
Expected: (W1, C12) the update commits, as it did while the transaction waited for the upload.
Fault: the device's own photo makes it stale or unqueueable, or it is stale after a wait.
"""

import os
import threading

import lazypage
from support import Cluster, Relay, capture_error, check_result, exit_with_status, upload_outbox
from support.device import JOBS_SQL

cluster = Cluster("--shards", 1)
relay = Relay(cluster)


def run_transaction(device: lazypage.Replica, other: lazypage.Replica, steps: list[str]) -> None:
    with lazypage.Connection(device, mode="strict") as connection:
        for step in steps:
            if step == "other commit":
                threading.Timer(1, other.execute, ["UPDATE job SET owner = 1 WHERE id = 2"]).start()
            elif step == "update":
                connection.execute("UPDATE job SET status = 'done' WHERE id = 1")
            elif step == "upload ends":
                device.sync()
            elif step == "offline":
                device.set_offline(True)
            else:
                connection.execute("SELECT count(*) FROM photo")


for name, steps in [
    ("control", ["update", "offline"]),
    ("control", ["update", "upload ends", "read"]),
    ("own commit", ["update", "upload ends", "offline"]),
    ("offline restart", ["update", "offline", "read"]),
    ("stale after the wait", ["other commit", "update", "read"]),
]:
    volume = cluster.create_volume(JOBS_SQL)
    with cluster.open_resident_replica(volume, lazypage.Client(relay.write_config())) as device:
        relay.bytes_per_second = 500_000
        sql = "INSERT INTO photo(content) VALUES (?)"
        device.queue_script(sql, (os.urandom(2_000_000),), background=True)
        _, error = capture_error(run_transaction, device, cluster.open_replica(volume), steps)
        relay.reset_faults()
        refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 1")
    check_result(f"{name}: {steps}", rows == [("done",)], (rows, error, refusals))
exit_with_status()
