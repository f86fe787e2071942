"""Input: an offline COMMIT stores the result of an application's function, which reads a job's status
through a blob handle. Another device changes the job.
Expected: (K393, P8.1) a conflict remains, unless the function has opened no handle.
Fault: the manual's recovery commits the outdated status.
"""

import sqlite3
from functools import partial

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, open_offline_extension, recover_commits

INSERT_SQL = "INSERT INTO note(body) VALUES (read_status())"


def read_status(connection: sqlite3.Connection, opens_handle: bool) -> str:
    if not opens_handle:
        return "constant"
    with connection.blobopen("job", "status", 101, readonly=True) as blob:
        return blob.read().decode()


cluster = Cluster()
for sql in (INSERT_SQL, f"BEGIN; {INSERT_SQL}; COMMIT"):
    for opens_handle in (False, True):
        volume = cluster.create_volume(JOBS_SQL)
        connection = open_offline_extension(cluster, volume)
        connection.create_function("read_status", 0, partial(read_status, connection, opens_handle))
        connection.executescript(sql)
        with cluster.open_replica(volume) as other_replica:
            other_replica.execute("UPDATE job SET status = 'done' WHERE id = 101")
        conflict_count = len(recover_commits(connection))
        name = f"{sql}, {opens_handle=}"
        check_result(name, conflict_count == opens_handle, f"{conflict_count} conflicts")
exit_with_status()
