"""Input: device_b sets job 7 to 'done'. device_a, whose snapshot still has 'open', runs the same
UPDATE in `script` mode, is told "committed", and reads the row while online. No fault is injected.
Expected: 'done' (L1, P9.2; rust-client.md: "A read after a write always shows that write").
bb9feb3: 'open', with missing_write_count 0, until the application syncs.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.device import JOBS_SQL

QUERY = "SELECT status FROM job WHERE id = 7"
cluster = Cluster()


def check_read_after_write(name, other_status):
    volume = cluster.create_volume(JOBS_SQL)
    device_a, device_b = cluster.open_replica(volume), cluster.open_replica(volume)
    device_a.query(QUERY)
    device_a.sync()
    device_b.execute("UPDATE job SET status = ? WHERE id = 7", (other_status,))
    write = device_a.execute("UPDATE job SET status = 'done' WHERE id = 7", mode="script")
    result, error = capture_error(device_a.query, QUERY)
    actual = f"{write.status} at LSN {write.lsn}, read {error or (result.rows, result.lsn)}"
    check_result(name, not error and result.rows == [("done",)], actual)


check_read_after_write("control: the other device stores another value", "cancelled")
check_read_after_write("the other device stores the same value", "done")
exit_with_status()
