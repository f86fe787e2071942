"""Input: a device claims a job. A later write reads the owners without their keys, or beyond the
recorded sample, and completes the job. Another device claims that job and another.
Expected: (P8.1) after `theirs`, the other device's job is not completed.
Fault: (K387) the listed read of the other job counts as that of this one.
"""

from support import Cluster, build_series, check_result, exit_with_status
from support.resolution import resolve_race

RIVAL_SQL = "UPDATE job SET owner = 'them' WHERE id IN (1, 1000)"

cluster = Cluster()
for name, row_count, columns in [
    ("control: keys", 2, "id, owner"),
    ("no keys", 2, "owner"),
    ("beyond the sample", 300, "id, owner"),
]:
    setup_sql = f"""CREATE TABLE job(id INTEGER PRIMARY KEY, owner, status);
        INSERT INTO job VALUES (1000, NULL, 'open');
        {build_series(row_count)} INSERT INTO job SELECT n, NULL, 'open' FROM series"""
    edits = [
        "UPDATE job SET owner = 'me' WHERE id = 1000",
        f"SELECT {columns} FROM job; UPDATE job SET status = 'done' WHERE id = 1000",
    ]
    volume = resolve_race(cluster, setup_sql, edits, RIVAL_SQL, "theirs", "checked")
    rows = cluster.read_committed_rows(volume, "SELECT owner, status FROM job WHERE id = 1000")
    check_result(name, rows == [("them", "open")], rows)
exit_with_status()
