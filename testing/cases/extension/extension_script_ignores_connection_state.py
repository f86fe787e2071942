"""Input: `lazypage_submit` on (a) a connection that was opened with `mode=ro`, and (b) one that ran
`PRAGMA foreign_keys = ON` within a transaction, where SQLite ignores it.
Expected: (C36, W16) (a) the script is refused, as with `PRAGMA query_only`. (b) Foreign keys stay
on, since the connection has not run `PRAGMA foreign_keys = OFF`.
bb9feb3: (a) the read-only connection commits. (b) The ignored ON switches foreign keys off for
scripts, and an orphan row commits.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL, call_function

cluster = Cluster()
for name, options, settings_sql, job_id in (
    ("control: query_only", "", "PRAGMA query_only = ON", 101),
    ("control: orphan without a pragma", "", "", 999),
    ("mode=ro", "&mode=ro", "", 101),
    ("orphan after an ignored pragma", "", "BEGIN; PRAGMA foreign_keys = ON; COMMIT", 999),
):
    volume = cluster.create_volume(JOBS_SQL)
    connection = connect_extension(volume, cluster.create_path(), options)
    connection.executescript(settings_sql)
    sql = f"INSERT INTO note(job_id) VALUES ({job_id})"
    _, error = capture_error(call_function, connection, "lazypage_submit(?)", sql)
    rows = cluster.read_committed_rows(volume, "SELECT job_id FROM note")
    check_result(name, error and not rows, f"error {error!r}, committed {rows}")
exit_with_status()
