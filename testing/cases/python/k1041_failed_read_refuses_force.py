"""Input: an offline DB-API transaction catches the error of a query on malformed JSON, or runs none in the control.
It then updates another row, as does another device. The device forces its refused write.
Expected (rust-client.md): the force commits the UPDATE, which is the only write of that transaction.
Fault: the failed query is part of the script since K1025, and a force drops its expected failure. So it is refused with "malformed JSON".
"""

import itertools

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, document, status);
    INSERT INTO job VALUES (1, '{malformed', 'open'), (2, '{}', 'open');"""

cluster = Cluster("--shards", 1)
for has_failed_read, mode in itertools.product((False, True), ("strict", "checked")):
    volume = cluster.create_volume(SETUP_SQL)
    connection = lazypage.connect(volume, cluster.create_path(), mode=mode)
    device = connection.replica
    device.query("PRAGMA integrity_check")
    device.set_offline(True)
    if has_failed_read:
        assert capture_error(connection.execute, "SELECT json(document) FROM job WHERE id = 1")[1]
    connection.execute("UPDATE job SET status = 'done' WHERE id = 2")
    connection.commit()
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'office' WHERE id = 2")
    assert upload_outbox(device)
    device.force_write(device.list_outbox()[0].transaction_id)
    refusals = upload_outbox(device)
    connection.close()
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 2")
    name = "a failed read" if has_failed_read else "control: no read"
    check_result(f"{name}, {mode}", rows == [("done",)], (rows, refusals))
exit_with_status()
