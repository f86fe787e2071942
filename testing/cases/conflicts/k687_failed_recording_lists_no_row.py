"""Input: without the pages of `job`, a device queues one write that gives a job a code which another job has, and
stores a reading. The write fails in its recording. In the control, the office takes the code after the recording.
Expected (C8): "theirs" discards the whole write, so the conflict lists the reading. Or it fails, and the write stays.
Fault: the conflict lists no row, and "theirs" discards the reading.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
    CREATE TABLE reading(name TEXT PRIMARY KEY, value);
    INSERT INTO job VALUES (1, 'A'), (2, 'B');"""
WRITE_SQL = "UPDATE job SET code = 'X' WHERE id = 1; INSERT INTO reading VALUES ('pressure', 55)"
OFFICE_SQL = "UPDATE job SET code = 'X' WHERE id = 2"

cluster = Cluster("--shards", 1)
for name, is_taken_first in (("control: a recorded write", False), ("a failed recording", True)):
    volume = cluster.create_volume(SETUP_SQL + OFFICE_SQL * is_taken_first)
    device = cluster.open_replica(volume)
    device.query("SELECT * FROM reading")
    device.queue_script(WRITE_SQL)
    cluster.client.execute_remote(volume, OFFICE_SQL)
    device.sync()
    [conflict] = device.list_conflicts()
    _, error = capture_error(device.resolve_conflict, conflict, "theirs")
    is_kept = bool(device.sync().conflicts) and "discard" in str(error)
    tables = [row.table for row in conflict.rows]
    rows = cluster.read_committed_rows(volume, "SELECT * FROM reading")
    check_result(name, rows or is_kept or "reading" in tables, f"listed {tables}, committed {rows}")
exit_with_status()
