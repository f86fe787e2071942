"""Input: an offline COMMIT reads a job's status through a blob handle in an application's function
beside a virtual table, or through a backup between two steps of a cursor, and stores it.
Another device changes the job.
Expected: (K12, P8.1) a conflict remains.
Fault: the manual's recovery commits the outdated status.
"""

import sqlite3
from functools import partial

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, open_offline_extension, recover_commits

SETUP_SQL = """CREATE TABLE item(id); INSERT INTO item VALUES (1), (2), (3);
    CREATE VIRTUAL TABLE search USING fts5(body)"""


def read_blob(connection: sqlite3.Connection) -> str:
    with connection.blobopen("job", "status", 101, readonly=True) as blob:
        return blob.read().decode()


def read_backup(connection: sqlite3.Connection) -> str:
    connection.backup(copy := sqlite3.connect(":memory:"))
    return str(copy.execute("SELECT status FROM job WHERE id = 101").fetchone()[0])


cluster = Cluster()
for name, read_status, context in [
    ("control: handle", read_blob, "none"),
    ("control: backup", read_backup, "none"),
    ("handle in a function", read_blob, "function"),
    ("backup beside a cursor", read_backup, "cursor"),
]:
    volume = cluster.create_volume(JOBS_SQL + SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.create_function("read_status", 0, partial(read_status, connection))
    connection.execute("BEGIN")
    cursor = connection.execute("SELECT id FROM item")
    if context != "cursor":
        cursor.fetchall()
    if context == "function":
        [(status,)] = connection.execute("SELECT read_status()").fetchall()
    else:
        status = read_status(connection)
    cursor.fetchall()
    connection.execute("INSERT INTO note(body) VALUES (?)", (status,))
    connection.commit()
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("UPDATE job SET status = 'done' WHERE id = 101")
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    check_result(name, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")
exit_with_status()
