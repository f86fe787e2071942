"""Input: under its own progress handler, an offline COMMIT reads a job without a statement, between
two steps of a cursor. Another device changes the job.
Expected: (K12, K393) a conflict remains if, and only if, the job was read.
"""

import sqlite3

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, open_offline_extension, recover_commits

UPDATE_SQL, ITEM_SQL = "UPDATE job SET title = 'door' WHERE id = 102", "SELECT id FROM item"


def read_blob(connection: sqlite3.Connection) -> None:
    with connection.blobopen("job", "status", 101) as blob:
        blob.read()


def read_backup(connection: sqlite3.Connection) -> None:
    connection.backup(sqlite3.connect(":memory:"))


cluster = Cluster("--shards", 1)
for name, first_sql, cursor_sql, read_job in [
    ("no read", "SELECT 1", ITEM_SQL, None),
    ("writable handle on a dirty page", UPDATE_SQL, ITEM_SQL, read_blob),
    ("backup that takes the first lock", "SELECT 1", "VALUES (1), (2), (3)", read_backup),
]:
    volume = cluster.create_volume(f"{JOBS_SQL} CREATE TABLE item AS SELECT id FROM job")
    connection = open_offline_extension(cluster, volume)
    connection.set_progress_handler(int, 1000)
    connection.executescript(f"BEGIN; {first_sql}")
    cursor = connection.execute(cursor_sql)
    if read_job:
        read_job(connection)
    cursor.fetchall()
    connection.execute("INSERT INTO note(body) VALUES ('open')")
    connection.commit()
    cluster.open_replica(volume).execute("UPDATE job SET status = 'done' WHERE id = 101")
    conflicts = recover_commits(connection)
    check_result(name, bool(conflicts) == bool(read_job), f"{len(conflicts)} conflicts")
exit_with_status()
