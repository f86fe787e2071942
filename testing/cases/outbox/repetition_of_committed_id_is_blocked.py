"""Input: a write with a supplied id has committed. Another device repeats it online. That device
would refuse to queue it, because it contains a rowid that an offline repetition has shown in vain.
Expected: the repetition returns the first outcome (P2.3, C9).
Fault: it fails with `Blocked`, which says that the write was not applied.
"""

import uuid

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

INSERT_SQL = "INSERT INTO job(priority) VALUES (0)"

cluster = Cluster()
for mode in ("strict", "checked", "script"):
    for name, priority in (("control: another number", 5), ("the void rowid", 2)):
        volume = cluster.create_volume("CREATE TABLE job(id INTEGER PRIMARY KEY, priority)")
        insert_id, update_id = str(uuid.uuid4()), str(uuid.uuid4())
        update_sql = f"UPDATE job SET priority = {priority}"
        first_device = cluster.open_replica(volume)
        first_device.execute(INSERT_SQL, transaction_id=insert_id)
        first = first_device.execute(update_sql, mode=mode, transaction_id=update_id)
        device = cluster.open_resident_replica(volume)
        device.set_offline(True)
        device.execute(INSERT_SQL, mode="strict", transaction_id=insert_id)
        assert not upload_outbox(device)
        result, error = capture_error(
            device.execute, update_sql, mode=mode, transaction_id=update_id
        )
        check_result(f"{name}, {mode}", result and result.lsn == first.lsn, repr(error))
exit_with_status()
