"""Input: offline, the extension changes the position of a line, which is part of its primary key.
The line's foreign key is unchanged, and the page of its parent is not resident.
Expected: the COMMIT is queued and recovered, unless another device has deleted the parent.
Fault: it fails with "disk I/O error" (NotResident), although SQLite itself reads no parent.
"""

from support import (
    Cluster,
    build_series,
    capture_error,
    check_result,
    connect_extension,
    exit_with_status,
)
from support.connectors import call_function, recover_commits

SETUP_SQL = f"""CREATE TABLE job(id INTEGER PRIMARY KEY, padding);
    CREATE TABLE line(job_id INT REFERENCES job, position INT, PRIMARY KEY (job_id, position))
        WITHOUT ROWID;
    {build_series(500)} INSERT INTO job SELECT n, zeroblob(400) FROM series;
    INSERT INTO line VALUES (300, 1);"""


def check_update(name: str, resident_sql: str, is_parent_deleted: bool = False) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    connection = connect_extension(volume, cluster.create_path())
    connection.execute("PRAGMA foreign_keys = ON")
    connection.execute(resident_sql).fetchall()
    call_function(connection, "lazypage_set_offline(1)")
    _, error = capture_error(connection.execute, "UPDATE line SET position = 2 WHERE job_id = 300")
    cluster.open_replica(volume).execute("INSERT INTO job VALUES (501, '')")
    if is_parent_deleted:
        cluster.open_replica(volume).execute("DELETE FROM line; DELETE FROM job WHERE id = 300")
    capture_error(recover_commits, connection)
    rows = cluster.read_committed_rows(volume, "SELECT position FROM line")
    check_result(
        name, error is None and rows == ([] if is_parent_deleted else [(2,)]), (error, rows)
    )


cluster = Cluster()
check_update("control: the parent is resident", "SELECT * FROM line JOIN job ON id = job_id")
check_update("the parent is not resident", "SELECT * FROM line")
check_update("the parent is deleted", "SELECT * FROM line", is_parent_deleted=True)
exit_with_status()
