"""Input: a device queues a photo with background=True, on a slow link. It updates an unrelated row in an
interactive `strict` transaction. The upload ends after the commit, before it, or during a read of the photo.
Expected: (C12, L1, W1, K166) only that read waits for the upload, and it has the photo. The transaction
commits the values that it returned, unless another device has committed since its first statement.
Fault: its first statement waits for the whole upload.
"""

import os

import lazypage
from support import Cluster, Relay, capture_error, check_result, exit_with_status
from support_device import JOBS_SQL

UPDATE_SQL = "UPDATE job SET owner = random() WHERE id = 1 RETURNING owner"
FAILING_SQL = "INSERT OR FAIL INTO note(id) VALUES (1), (1)"
STATE_SQL = """SELECT owner, (SELECT count(*) FROM note), (SELECT count(*) FROM photo)
    FROM job WHERE id = 1"""

cluster = Cluster()
relay = Relay(cluster)
for step, has_other_commit in (
    ("commit", False),
    ("commit", True),
    ("sync", False),
    ("sync", True),
    ("read", False),
    ("read", True),
):
    name, volume = f"{step}, {has_other_commit=}", cluster.create_volume(JOBS_SQL)
    with cluster.open_resident_replica(volume, lazypage.Client(relay.write_config())) as device:
        relay.bytes_per_second = 100_000
        photo_sql = "INSERT INTO photo(content) VALUES (?)"
        device.queue_script(photo_sql, (os.urandom(8_000_000),), background=True)
        connection = lazypage.Connection(device, mode="strict")
        [(owner,)] = connection.execute(UPDATE_SQL).fetchall()
        assert capture_error(connection.execute, FAILING_SQL)[1]
        if not device.list_outbox():
            check_result(name, False, "the first statement has waited for the upload")
            break
        if has_other_commit:
            cluster.open_replica(volume).execute("UPDATE job SET status = 'done' WHERE id = 2")
        error = None
        if step != "commit":
            relay.reset_faults()
        if step == "sync":
            device.sync()
        if step == "read":
            cursor, error = capture_error(connection.execute, "SELECT count(*) FROM photo")
            check_result(f"{name}: read", error or cursor.fetchall() == [(1,)], error)
        error = error or capture_error(connection.commit)[1]
        queued_count = len(device.list_outbox())
        connection.rollback()
        relay.reset_faults()
        assert not device.sync().conflicts
        actual = (
            error and error.kind,
            queued_count,
            cluster.read_committed_rows(volume, STATE_SQL),
        )
        kind, row = ("StaleSnapshot", (None, 0, 1)) if has_other_commit else (None, (owner, 1, 1))
        check_result(name, actual == (kind, int(step == "commit"), [row]), actual)
exit_with_status()
