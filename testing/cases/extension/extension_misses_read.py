"""Input: offline COMMITs of the extension that depend on a read. Another device changes its result.
Expected: (P8.1) the recovery of docs/reference/sqlite-extension.md leaves a conflict.
Fault: the outdated value commits.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, open_offline_extension, recover_commits

INSERT_SQL = "INSERT INTO note(body) VALUES (?)"
cluster = Cluster("--shards", 1)
for name, has_begin, query, parameters, concurrent_sql in [
    ("control: open cursor", True, "SELECT status FROM job", (), "UPDATE job SET status = 'done'"),
    (
        "open cursor, autocommit",
        False,
        "SELECT status FROM job",
        (),
        "UPDATE job SET status = 'done'",
    ),
    (
        "control: INTEGER LIMIT",
        True,
        "SELECT id FROM job INDEXED BY job_by_title LIMIT ?",
        (1,),
        "UPDATE job SET title = 'valve' WHERE id = 101",
    ),
    (
        "REAL LIMIT",
        True,
        "SELECT id FROM job INDEXED BY job_by_title LIMIT ?",
        (1.0,),
        "UPDATE job SET title = 'valve' WHERE id = 101",
    ),
    (
        "control: text",
        True,
        "SELECT count(*) FROM job WHERE status = ?",
        ("ab",),
        "UPDATE job SET status = 'ab'",
    ),
    (
        "text with a NUL",
        True,
        "SELECT count(*) FROM job WHERE status = ?",
        ("a\0b",),
        "UPDATE job SET status = CAST(x'610062' AS TEXT)",
    ),
]:
    volume = cluster.create_volume(f"{JOBS_SQL} CREATE INDEX job_by_title ON job(title)")
    connection = open_offline_extension(cluster, volume)
    if has_begin:
        connection.execute("BEGIN")
    cursor = connection.execute(query, parameters)
    connection.execute(INSERT_SQL, cursor.fetchone())
    cursor.fetchall()
    connection.commit()
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(concurrent_sql)
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    check_result(name, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")
exit_with_status()
