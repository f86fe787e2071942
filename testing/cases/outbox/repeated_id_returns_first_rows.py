"""Input: an INSERT ... RETURNING commits with a supplied id. After a sync, the same device or another
one repeats it, online or offline. A third device inserts a row. The repeating device syncs, and
deletes the row with the rowid that it was given.
Expected: a repetition that can know the first rows returns them (P2.3, C9). The third device's row
stays. If the DELETE is refused, a DELETE by a rowid that was read again succeeds.
Fault: a `strict` repetition has `is_truncated`, and an offline one deletes the third device's row.
"""

import itertools
import uuid

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

INSERT_SQL = "INSERT INTO job(owner) VALUES (?) RETURNING id"
DELETE_SQL = "DELETE FROM job WHERE id = ?"
QUERY = "SELECT owner FROM job"

cluster = Cluster()


def check_repetition(mode: str, is_same_device: bool, is_offline: bool) -> None:
    name = f"{mode}, {is_same_device=}, {is_offline=}"
    volume = cluster.create_volume("CREATE TABLE job(id INTEGER PRIMARY KEY, owner)")
    directory, write_id = cluster.create_path(), str(uuid.uuid4())
    with cluster.client.open_replica(volume, directory) as device:
        first = device.execute(INSERT_SQL, ("mine",), mode=mode, transaction_id=write_id)
    device = cluster.client.open_replica(
        volume, directory if is_same_device else cluster.create_path()
    )
    device.sync_and_query(QUERY)
    device.set_offline(is_offline)
    second = device.execute(INSERT_SQL, ("mine",), mode=mode, transaction_id=write_id)
    if is_same_device or not is_offline:
        actual = (second.rows, second.last_insert_rowid, device.query(QUERY).rows)
        check_result(name, actual == (first.rows, first.last_insert_rowid, [("mine",)]), actual)
    cluster.open_replica(volume).execute(INSERT_SQL, ("theirs",))
    assert not upload_outbox(device)
    _, error = capture_error(device.execute, DELETE_SQL, (second.last_insert_rowid,))
    rows = cluster.read_committed_rows(volume, QUERY)
    expected_rows = [("mine",), ("theirs",)] if error else [("theirs",)]
    check_result(f"{name}: DELETE", rows == expected_rows, f"rows {rows}, error {error}")
    for row in device.query("SELECT id FROM job").rows:
        device.execute(DELETE_SQL, row)
    assert cluster.read_committed_rows(volume, QUERY) == []


for arguments in itertools.product(("strict", "checked", "script"), (True, False), (False, True)):
    check_repetition(*arguments)
exit_with_status()
