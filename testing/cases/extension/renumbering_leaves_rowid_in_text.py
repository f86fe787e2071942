"""Input: an offline COMMIT of the extension inserts a job, and stores its rowid in a JSON document
of another table. Another device inserts a job with the same rowid. The application keeps `mine`.
Expected: (C34) `mine` is refused, because a column without a foreign key has that number.
3c1cac0: only a value that is exactly the number is noticed. The job is renumbered, and the
committed document names the other device's job.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

SETUP_SQL = JOBS_SQL + "CREATE TABLE route(name TEXT PRIMARY KEY, job_ids TEXT) WITHOUT ROWID;"
QUERY = "SELECT title FROM route, json_each(job_ids) AS item JOIN job ON job.id = item.value"

cluster = Cluster()
for name, expression in (
    ("control: the number alone", "last_insert_rowid()"),
    ("a JSON array", "json_array(last_insert_rowid())"),
):
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.executescript(
        f"""BEGIN; INSERT INTO job(title) VALUES ('mine');
        INSERT INTO route VALUES ('today', {expression}); COMMIT"""
    )
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("INSERT INTO job(title) VALUES ('theirs')")
    for conflict in recover_commits(connection):
        capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, QUERY)
    check_result(name, ("theirs",) not in rows, f"the committed route has the jobs {rows}")
exit_with_status()
