"""Input: a `script` write that copies a draft and increments a counter is refused for its guard. The device deletes the
draft. The office undoes its change, and the device retries the write. In the control, the draft stays.
Expected (P7): the text is in the report, or the write is still listed.
Fault: the retry inserts no row, and commits.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status, report_count); INSERT INTO job VALUES (1, 'open', 0);
    CREATE TABLE draft(id INTEGER PRIMARY KEY, body); INSERT INTO draft VALUES (1, 'valve');
    CREATE TABLE report(id INTEGER PRIMARY KEY, body);"""
COPY_SQL = """UPDATE job SET status = 'done' WHERE id = 1 AND status = 'open';
    INSERT INTO report(body) SELECT body FROM draft;
    UPDATE job SET report_count = report_count + 1 WHERE id = 1"""

cluster = Cluster("--shards", 1)
for name, deletes_draft in (("control: the draft stays", False), ("it is deleted", True)):
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_resident_replica(volume)
    device.queue_script(COPY_SQL, mode="script")
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'office'")
    [write] = device.sync().conflicts
    if deletes_draft:
        device.execute("DELETE FROM draft WHERE id = 1", mode="checked")
    cluster.client.execute_remote(volume, "UPDATE job SET status = 'open'")
    capture_error(device.retry_write, write.transaction_id)
    failed_writes = device.sync().conflicts
    rows = cluster.read_committed_rows(volume, "SELECT body FROM report")
    check_result(name, rows == [("valve",)] or failed_writes, rows)
exit_with_status()
