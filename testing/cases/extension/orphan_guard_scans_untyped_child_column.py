"""Input: the indexed column `note.job_id` references an INTEGER PRIMARY KEY, and declares no type. One offline
COMMIT of the extension deletes 900 jobs without notes. Another device writes an unrelated table. The
application runs the documented recovery.
Expected (E8): the conflict has no rows, and `mine` commits the deletions, as in release 0.4.0.
Fault: each orphan guard compares with `CAST(? AS NUMERIC)`, and so scans all notes. The COMMIT exceeds
`max_cpu_time`. With fewer deletions it is queued, and its resolution can exceed that limit.
"""

from support import Cluster, build_series, capture_error, check_result, exit_with_status
from support.connectors import open_offline_extension, recover_commits

SETUP_SQL = f"""
    CREATE TABLE job(id INTEGER PRIMARY KEY);
    CREATE TABLE note(job_id {{column_type}} REFERENCES job);
    CREATE INDEX note_by_job ON note(job_id);
    CREATE TABLE visit(title);
    {build_series(2000)} INSERT INTO job SELECT n FROM series;
    {build_series(200_000)} INSERT INTO note SELECT 1000 + n % 1000 FROM series;"""
cluster = Cluster()

for name, column_type in (("control: an INTEGER column", "INTEGER"), ("an untyped column", "")):
    volume = cluster.create_volume(SETUP_SQL.format(column_type=column_type))
    connection = open_offline_extension(cluster, volume)
    _, error = capture_error(connection.execute, "DELETE FROM job WHERE id <= 900")
    commit_error = error and connection.execute("SELECT lazypage_last_error()").fetchone()
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("INSERT INTO visit VALUES ('pump')")
    messages = [conflict["message"] for conflict in recover_commits(connection)]
    rows = cluster.read_committed_rows(volume, "SELECT count(*) FROM job")
    check_result(
        name, rows == [(1100,)], f"job count {rows}, {commit_error=}, conflicts {messages}"
    )
exit_with_status()
