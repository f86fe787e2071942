"""Input: after `PRAGMA case_sensitive_like = OFF`, which is the default, an offline COMMIT of the
extension changes a table whose partial index uses LIKE.
Expected: (C33, K229) the COMMIT is queued.
Fault: LIKE counts as a function of the application, so the COMMIT fails.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension

INDEX_SQL = "CREATE INDEX open_job ON job(title) WHERE status LIKE 'open%'"
cluster = Cluster()
for name, has_pragma in (("control: no pragma", False), ("case_sensitive_like", True)):
    connection = open_offline_extension(cluster, cluster.create_volume(JOBS_SQL + INDEX_SQL))
    if has_pragma:
        connection.execute("PRAGMA case_sensitive_like = OFF")
    _, error = capture_error(connection.execute, "INSERT INTO job VALUES (103, 'door', 'open')")
    states = [write["state"] for write in call_function(connection, "lazypage_outbox()")]
    check_result(name, not error and states == ["queued"], f"outbox {states}, error {error!r}")
exit_with_status()
