"""Input: an offline `strict` write inserts a job, and a report whose TEXT or composite key contains
that job's new rowid. Another device inserts its own job and report, and takes the rowid.
Expected: (W20) `mine` is refused, or each job has its own report. A key without a moved rowid is
resolved as usual.
Fault: (K413) `mine` moves the job, but stores its report over that of the other device's job.
"""

from support import Cluster, check_result, exit_with_status
from support.resolution import resolve_race

JOB_TABLE_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, owner)"
TEXT_KEY = "(job_key TEXT PRIMARY KEY, part, author)"
COMPOSITE_KEY = "(job_key, part, author, PRIMARY KEY(job_key, part))"
JOB_SQL = "INSERT INTO job(owner) VALUES ('{0}')"
UPSERT = "ON CONFLICT DO UPDATE SET author = excluded.author"

cluster = Cluster("--shards", 1)
for name, definition, prefix, author, suffix in [
    ("text affinity", TEXT_KEY, "", "{0}", ""),
    ("prefixed text", TEXT_KEY, "'job:' || ", "{0}", ""),
    ("hyphenated text", TEXT_KEY, "'job-' || ", "{0}", ""),
    ("without rowid", f"{TEXT_KEY} WITHOUT ROWID", "'job:' || ", "{0}", ""),
    ("composite key", COMPOSITE_KEY, "", "{0}", ""),
    ("equal values", TEXT_KEY, "'job:' || ", "both", ""),
    ("upsert", TEXT_KEY, "'job:' || ", "{0}", UPSERT),
]:
    setup_sql = f"{JOB_TABLE_SQL}; CREATE TABLE report{definition}"
    report_sql = f"INSERT INTO report VALUES ({prefix}last_insert_rowid(), 'a', '{author}')"
    sql = f"{JOB_SQL}; {report_sql} {suffix}"
    edits, rival_sql = [sql.format("me")], sql.format("them")
    volume = resolve_race(cluster, setup_sql, edits, rival_sql, "mine", "strict")
    query = f"SELECT owner, author FROM job LEFT JOIN report ON job_key = {prefix}id ORDER BY id"
    rows = cluster.read_committed_rows(volume, query)
    all_rows = [(owner, author.format(owner)) for owner in ("them", "me")]
    check_result(name, rows in (all_rows, all_rows[:1]), rows)

setup_sql = f"{JOB_TABLE_SQL}; CREATE TABLE report{TEXT_KEY}"
report_sql = "INSERT INTO report SELECT 'job:' || max(id), 'a', '{0}' FROM job"
edits, rival_sql = [JOB_SQL.format("me"), report_sql.format("me")], f"{JOB_SQL}; {report_sql}"
volume = resolve_race(cluster, setup_sql, edits, rival_sql.format("them"), "mine", "strict")
rows = cluster.read_committed_rows(volume, "SELECT author FROM report WHERE job_key = 'job:1'")
check_result("report in a later write", rows == [("them",)], rows)

for name, key, rival_job_sql, expected_owners in [
    ("control: key without the rowid", "'summary'", JOB_SQL, ["them", "me"]),
    ("control: rowid has not moved", "'job:' || 1", "SELECT 1", ["me"]),
]:
    report_sql = f"INSERT INTO report VALUES ({key}, 'a', '{{0}}')"
    edits, rival_sql = [f"{JOB_SQL}; {report_sql}".format("me")], f"{rival_job_sql}; {report_sql}"
    volume = resolve_race(cluster, setup_sql, edits, rival_sql.format("them"), "mine", "strict")
    rows = cluster.read_committed_rows(volume, "SELECT owner, author FROM job, report ORDER BY id")
    check_result(name, rows == [(owner, "me") for owner in expected_owners], rows)
exit_with_status()
