"""Input: a `submit` token inserts rows after PRAGMA case_sensitive_like = ON. The schema uses LIKE in a
CHECK constraint and in a partial index.
Expected: a `submit` token cannot bypass a CHECK constraint, and the volume stays intact (A4). The
pragma still applies to a write on a volume whose schema has no LIKE (control; L7, W15).
bb9feb3: both inserts commit. `integrity_check` reports the violated constraint and a missing index
entry, and another device's DELETE of that row fails with "database disk image is malformed".
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.sql import create_client

SETUP_SQL = """
    CREATE TABLE account(role CHECK (role NOT LIKE 'admin'));
    CREATE TABLE job(id INTEGER PRIMARY KEY, status, priority);
    CREATE INDEX open_job ON job(priority) WHERE status LIKE 'open%';"""

cluster = Cluster()
for name, prefix in (("control", ""), ("pragma", "PRAGMA case_sensitive_like = ON;")):
    volume = cluster.create_volume(SETUP_SQL)
    replica = cluster.open_replica(volume, create_client(volume, "submit"))
    for sql in ("INSERT INTO account VALUES ('ADMIN')", "INSERT INTO job VALUES (1, 'OPEN', 1)"):
        capture_error(replica.execute, prefix + sql, mode="script")
    rows = cluster.read_committed_rows(volume, "PRAGMA integrity_check")
    check_result(f"{name}: integrity_check", rows == [("ok",)], rows)
    delete_sql = "DELETE FROM job WHERE id = 1"
    _, error = capture_error(cluster.open_replica(volume).execute, delete_sql, mode="checked")
    check_result(f"{name}: another device deletes the row", error is None, repr(error))

volume = cluster.create_volume("CREATE TABLE result(is_match);")
replica = cluster.open_replica(volume, create_client(volume, "submit"))
sql = "PRAGMA case_sensitive_like = ON; INSERT INTO result VALUES ('OPEN' LIKE 'open')"
_, error = capture_error(replica.execute, sql, mode="script")
rows = cluster.read_committed_rows(volume, "SELECT is_match FROM result")
check_result("control: the pragma applies", not error and rows == [(0,)], error or rows)
exit_with_status()
