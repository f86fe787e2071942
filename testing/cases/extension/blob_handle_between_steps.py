"""Input: an offline COMMIT steps a cursor, and may open a blob handle between two steps. Another
device changes one job and adds one. The cursor reads neither.
Expected: (K12) a conflict remains if there was a handle. That of an R*Tree does not count.
Fault: the read through the handle is not checked.
"""

import sqlite3

from support import Cluster, build_series, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, open_offline_extension, recover_commits

SETUP_SQL = f"""CREATE TABLE item(id INTEGER PRIMARY KEY);
    CREATE VIRTUAL TABLE area USING rtree(id, x, y);
    {build_series(500)} INSERT INTO item SELECT * FROM series;
    INSERT INTO area SELECT id, id, id + 1 FROM item"""
ITEMS_SQL = "SELECT id FROM item"


def read_status(connection: sqlite3.Connection, rowid: int) -> bytes:
    with connection.blobopen("job", "status", rowid, readonly=True) as blob:
        return blob.read()


variants = [
    ("no handle", ITEMS_SQL, None, False),
    ("handle", ITEMS_SQL, 101, False),
    ("handle of an absent row", ITEMS_SQL, 103, False),
    ("handle beside an R*Tree", "SELECT id FROM area WHERE x > 5", 101, False),
    ("handle and own progress handler", ITEMS_SQL, 101, True),
    ("R*Tree", "SELECT id FROM area WHERE x > 5", None, False),
]
cluster = Cluster()
for name, query, rowid, has_own_handler in variants:
    volume = cluster.create_volume(JOBS_SQL + SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    if has_own_handler:
        connection.set_progress_handler(int, 1000)
    connection.execute("BEGIN")
    cursor = connection.execute(query)
    if rowid:
        capture_error(read_status, connection, rowid)
    cursor.fetchall()
    connection.execute("INSERT INTO note(body) VALUES ('a')")
    connection.commit()
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("REPLACE INTO job VALUES (101, 'pump', 'done'), (103, 'fan', 'open')")
    conflicts = recover_commits(connection)
    connection.close()
    counts = len(conflicts), len(cluster.read_committed_rows(volume, "SELECT body FROM note"))
    check_result(name, counts == ((1, 0) if rowid else (0, 1)), f"conflicts and notes: {counts}")
exit_with_status()
