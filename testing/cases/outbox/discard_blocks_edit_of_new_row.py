"""Input: an offline device queues two `strict` inserts with supplied ids; the second names the
first's row. It discards both, syncs, inserts two jobs online, and edits the second. No other device
writes.
Expected: (W14, K399) the edit commits, since a committed insert has just returned that rowid.
Fault: it is `Blocked` if the older write was discarded first.
"""

import uuid

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

INSERT_SQL = "INSERT INTO job(id, parent) VALUES (?, ?) RETURNING id"
SETUP_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, parent REFERENCES job, status)"

cluster = Cluster("--shards", 1)
for name, step in (("control: newest first", -1), ("oldest first", 1)):
    with cluster.open_resident_replica(cluster.create_volume(SETUP_SQL)) as device:
        device.set_offline(True)
        write_ids = [str(uuid.uuid4()) for _ in range(2)]
        rowids: list[int] = []
        for write_id in write_ids:
            parameters = (None, rowids[0] if rowids else None)
            result = device.execute(INSERT_SQL, parameters, mode="strict", transaction_id=write_id)
            rowids.append(result.rows[0][0])
        for write_id in write_ids[::step]:
            device.discard_write(write_id)
        assert upload_outbox(device) == []
        for rowid in (1, 2):
            assert device.execute(INSERT_SQL, (None, None), mode="strict").rows == [(rowid,)]
        _, error = capture_error(device.execute, "UPDATE job SET status = 'done' WHERE id = 2")
        check_result(name, error is None, repr(error))
exit_with_status()
