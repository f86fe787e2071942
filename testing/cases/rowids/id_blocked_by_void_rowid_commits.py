"""Input: a write with a supplied id fails with `Blocked`, because it contains a rowid that
was shown but not committed. The same device or another repeats it under the same id.
Expected: (C9, K287) the repetition has the first outcome.
Fault: the repetition commits, because this refusal at submission is not recorded.
"""

import uuid

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

INSERT_SQL = "INSERT INTO job(priority) VALUES (0)"

cluster = Cluster("--shards", 1)
for name, offset, is_offline in (
    ("control: another number", 1000, False),
    ("the void rowid, online", 0, False),
    ("the void rowid, offline", 0, True),
):
    volume = cluster.create_volume("CREATE TABLE job(id INTEGER PRIMARY KEY, priority)")
    insert_id, update_id = str(uuid.uuid4()), str(uuid.uuid4())
    cluster.open_replica(volume).execute(INSERT_SQL, transaction_id=insert_id)
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    device.execute(INSERT_SQL, mode="strict", transaction_id=insert_id)
    [(shown_id,)] = device.query("SELECT max(id) FROM job").rows
    assert not upload_outbox(device)
    update_sql = f"UPDATE job SET priority = {shown_id + offset}"
    device.set_offline(is_offline)
    errors = [
        capture_error(device.execute, update_sql, transaction_id=update_id)[1] for _ in range(2)
    ]
    if is_offline:
        # Only the servers can tell that the id has not committed (K324).
        assert errors == [None, None], errors
        device.set_offline(False)
        (refused_write,) = device.sync().conflicts
        errors = [refused_write.error]
        device.discard_write(update_id)
    refusals = upload_outbox(device) if is_offline else []
    for replica in (cluster.open_replica(volume), device):
        errors.append(capture_error(replica.execute, update_sql, transaction_id=update_id)[1])
    rows = cluster.read_committed_rows(volume, "SELECT priority FROM job")
    actual = ({error and error.kind for error in errors}, rows, refusals, device.list_outbox())
    expected = ({"Blocked"}, [(0,)]) if offset == 0 else ({None}, [(shown_id + offset,)])
    check_result(name, actual == (*expected, [], []), actual)
    device.execute(update_sql)
exit_with_status()
