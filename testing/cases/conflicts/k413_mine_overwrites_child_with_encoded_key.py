"""Input: an offline `strict` write inserts a job, and a report whose key is computed from that job's
new rowid. Another device inserts its own job and report, and takes the rowid.
Expected: (W20) after `mine`, the other device's job keeps its report.
Fault: (K413) `mine` moves the job, but stores its report over that of the other device's job.
"""

from support import Cluster, check_result, exit_with_status
from support.resolution import resolve_race

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, owner);
    CREATE TABLE report(job_key PRIMARY KEY, author)"""
INSERT_SQL = "INSERT INTO job(owner) VALUES ('{0}'); INSERT INTO report VALUES ({1}, '{0}')"

cluster = Cluster("--shards", 1)
for name, key in [
    ("control: decimal digits", "'job:' || {}"),
    ("arithmetic", "'job:' || ({} + 1000)"),
    ("blob", "CAST({} AS BLOB)"),
]:
    own_sql, rival_sql = (
        INSERT_SQL.format(owner, key.format("last_insert_rowid()")) for owner in ("me", "them")
    )
    volume = resolve_race(cluster, SETUP_SQL, [own_sql], rival_sql, "mine", "strict")
    query = f"SELECT author FROM report WHERE job_key = {key.format(1)}"
    rows = cluster.read_committed_rows(volume, query)
    check_result(name, rows == [("them",)], rows)
exit_with_status()
