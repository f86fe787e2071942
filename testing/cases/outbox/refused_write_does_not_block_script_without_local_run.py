"""Input: (a) offline, one write inserts part 'A7' and updates a job that is not resident; a later `script`
write deletes 'A7'. device_b inserts its own 'A7', so the first write is refused. (b) A queued edit of
a cell is refused in the same exchange as a later online `script` write of that cell.
Expected: the later write is blocked, since it uses the key or cell of a refused one (W14, P7.4).
bb9feb3: it commits. In (a) it deletes device_b's row, and in (b) it overwrites device_b's value.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.device import JOBS_SQL

SETUP_SQL = JOBS_SQL + "CREATE TABLE part(code TEXT PRIMARY KEY, stock);"
cluster = Cluster()


def open_device():
    volume = cluster.create_volume(SETUP_SQL)
    device = cluster.open_replica(volume)
    device.query("SELECT * FROM job WHERE id = 1; SELECT * FROM part WHERE code = 'A7'")
    return volume, device


def check_key(name, job_id):
    volume, device_a = open_device()
    device_a.queue_script(
        f"INSERT INTO part VALUES ('A7', 1); UPDATE job SET status = 'done' WHERE id = {job_id}"
    )
    device_a.queue_script("DELETE FROM part WHERE code = 'A7'", mode="script")
    cluster.open_replica(volume).execute("INSERT INTO part VALUES ('A7', 99)")
    states = [write.state for write in device_a.sync().conflicts]
    rows = cluster.read_committed_rows(volume, "SELECT * FROM part")
    check_result(name, rows == [("A7", 99)], f"outbox {states}, parts {rows}")


def check_cell(name, method_name):
    volume, device_a = open_device()
    device_a.queue_script("UPDATE job SET status = 'done' WHERE id = 1")
    cluster.open_replica(volume).execute("UPDATE job SET status = 'cancelled' WHERE id = 1")
    sql = "UPDATE job SET status = 'billed' WHERE id = 1"
    capture_error(getattr(device_a, method_name), sql, mode="script")
    states = [write.state for write in device_a.sync().conflicts]
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 1")
    check_result(name, rows == [("cancelled",)], f"outbox {states}, status {rows}")


check_key("control: the first write has all its pages", 1)
check_cell("control: the second write is queued", "queue_script")
check_key("(a) the first write lacks a page", 900)
check_cell("(b) the second write is made online", "execute")
exit_with_status()
