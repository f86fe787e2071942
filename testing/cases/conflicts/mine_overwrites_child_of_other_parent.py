"""Input: an offline `strict` write inserts a job, and a report whose INTEGER PRIMARY KEY is that
job's new rowid. Another device inserts its own job and report, and takes the rowid.
Expected: (W20) after `mine`, each job has its own report. `theirs` leaves no job without a report.
Fault: (K397) `mine` moves the job, but stores its report over that of the other device's job.
"""

from support import Cluster, check_result, exit_with_status
from support.resolution import resolve_race

INSERT_SQL = """INSERT INTO job(owner) VALUES ('{0}');
    INSERT INTO report VALUES (last_insert_rowid(), '{0}')"""
QUERY = "SELECT owner, author FROM job LEFT JOIN report ON job_id = id ORDER BY id"
THEIR_ROWS, ALL_ROWS = [("them", "them")], [("them", "them"), ("me", "me")]

cluster = Cluster("--shards", 1)
for name, key_type in [
    ("control: no key", "INTEGER"),
    ("rowid key", "INTEGER PRIMARY KEY"),
    ("integer key", "INT PRIMARY KEY"),
]:
    setup_sql = f"""CREATE TABLE job(id INTEGER PRIMARY KEY, owner);
        CREATE TABLE report(job_id {key_type} REFERENCES job, author)"""
    for choice, expected in (("mine", [ALL_ROWS]), ("theirs", [ALL_ROWS, THEIR_ROWS])):
        edits, rival_sql = [INSERT_SQL.format("me")], INSERT_SQL.format("them")
        volume = resolve_race(cluster, setup_sql, edits, rival_sql, choice, "strict")
        rows = cluster.read_committed_rows(volume, QUERY)
        check_result(f"{name}, {choice}", rows in expected, rows)
exit_with_status()
