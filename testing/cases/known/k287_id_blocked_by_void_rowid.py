"""Input: a write with a supplied id fails online with `Blocked`, because it contains a rowid that
was shown but not committed. The device repeats it under the same id.
Expected: (C9, K287) the repetition has the first outcome.
Fault: the repetition commits, because this refusal at submission is not recorded.
"""

import uuid

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

INSERT_SQL = "INSERT INTO job(priority) VALUES (0)"

cluster = Cluster("--shards", 1)
for name, priority in (("control: another number", 5), ("the void rowid", 2)):
    volume = cluster.create_volume("CREATE TABLE job(id INTEGER PRIMARY KEY, priority)")
    insert_id, update_id = str(uuid.uuid4()), str(uuid.uuid4())
    cluster.open_replica(volume).execute(INSERT_SQL, transaction_id=insert_id)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute(INSERT_SQL, mode="strict", transaction_id=insert_id)
    assert not upload_outbox(device)
    update_sql = f"UPDATE job SET priority = {priority}"
    _, first_error = capture_error(device.execute, update_sql, transaction_id=update_id)
    result, error = capture_error(device.execute, update_sql, transaction_id=update_id)
    check_result(name, bool(first_error) == bool(error), f"{result or error} after {first_error}")
exit_with_status()
