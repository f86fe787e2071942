"""Input: offline, the extension inserts the job 'mine'. A later `lazypage_submit` looks its rowid up
by the title, and stores it in a note. Another device's job takes that rowid. The application keeps
`mine` for each conflict, which renumbers the job.
Expected: no note belongs to the other device's job (W20, K263).
Fault: `void_moved_rowids` voids only a dependent that changes the row, and not one that stores its
rowid.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, title, status);
    CREATE TABLE note(id INTEGER PRIMARY KEY, job_id {}, body);
    INSERT INTO job VALUES (102, 'old', 'open'); INSERT INTO note VALUES (1, 102, 'old');"""
INSERT_SQL = "INSERT INTO job(title, status) VALUES (?, 'open')"
LOOKUP_SQL = "(SELECT id FROM job WHERE title = 'mine')"
QUERY = """SELECT title, status, body FROM job LEFT JOIN note ON job_id = job.id
    WHERE job.id > 102"""

cluster = Cluster()


def check_other_job(name: str, sql: str, constraint: str) -> None:
    volume = cluster.create_volume(SETUP_SQL.format(constraint))
    connection = open_offline_extension(cluster, volume)
    connection.execute(INSERT_SQL, ("mine",))
    call_function(connection, "lazypage_submit(?)", sql)
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(INSERT_SQL, ("theirs",))
    for _ in range(3):
        for conflict in recover_commits(connection):
            token = conflict["token"]
            capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", token)
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, QUERY)
    check_result(f"{name}, {constraint=}", ("theirs", "open", None) in rows, rows)


for foreign_key in ("REFERENCES job", ""):
    for label, write_sql in (
        ("control: UPDATE of the job", f"UPDATE job SET status = 'done' WHERE id = {LOOKUP_SQL}"),
        ("INSERT of a note", f"INSERT INTO note(job_id, body) VALUES ({LOOKUP_SQL}, 'mine')"),
        ("UPDATE of a note", f"UPDATE note SET job_id = {LOOKUP_SQL} WHERE id = 1"),
    ):
        check_other_job(label, write_sql, foreign_key)
exit_with_status()
