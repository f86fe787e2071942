"""Input: a device commits a `strict` INSERT with a supplied id, and repeats the call offline.
Another device inserts a row. The first one syncs, and deletes the row with the rowid that it was
last given.
Expected: the other device's row stays, or the sync reports that the rowid is void (C9, W14).
Fault: the sync reports no conflict, and the DELETE removes the other device's row.
"""

import uuid

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

INSERT_SQL = "INSERT INTO job(owner) VALUES (?)"

cluster = Cluster()


def check_rowid(name: str, is_repeated: bool) -> None:
    volume = cluster.create_volume("CREATE TABLE job(id INTEGER PRIMARY KEY, owner)")
    device, write_id = cluster.open_resident_replica(volume), str(uuid.uuid4())
    result = device.execute(INSERT_SQL, ("mine",), mode="strict", transaction_id=write_id)
    device.sync()
    device.set_offline(True)
    if is_repeated:
        result = device.execute(INSERT_SQL, ("mine",), mode="strict", transaction_id=write_id)
    cluster.open_replica(volume).execute(INSERT_SQL, ("theirs",))
    if not (refusals := upload_outbox(device)):
        capture_error(device.execute, "DELETE FROM job WHERE id = ?", (result.last_insert_rowid,))
    rows = cluster.read_committed_rows(volume, "SELECT owner FROM job")
    check_result(name, ("theirs",) in rows, f"rows {rows}, refusals {refusals}")


check_rowid("control: no repetition", False)
check_rowid("an offline repetition", True)
exit_with_status()
