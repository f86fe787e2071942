"""Input: a DB-API connection reads a table. Between SAVEPOINT and RELEASE, it drops that table,
renames the column, or inserts a row behind a query with random(). It then updates a job.
Expected: (C18, K200) both writes commit, as no other device has written.
Fault: the kept read fails each later write, or in `script` mode the RELEASE.
"""

import lazypage
from support import MODES, Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL

WRITES = {
    "control: added column": ("SELECT body FROM note", "ALTER TABLE note ADD author"),
    "dropped table": ("SELECT body FROM note", "DROP TABLE note"),
    "renamed column": ("SELECT body FROM note", "ALTER TABLE note RENAME body TO content"),
    "random()": ("SELECT count(*), random() FROM note", "INSERT INTO note(body) VALUES ('a')"),
}
cluster = Cluster()


def run_writes(connection: lazypage.Connection, query: str, write_sql: str) -> None:
    for sql in (query, "SAVEPOINT step", write_sql, "RELEASE step", "UPDATE job SET status = 'a'"):
        connection.execute(sql).fetchall()
    connection.commit()


for mode in MODES:
    for name, statements in WRITES.items():
        volume = cluster.create_volume(JOBS_SQL)
        connection = lazypage.connect(volume, cluster.create_path(), mode=mode)
        _, error = capture_error(run_writes, connection, *statements)
        rows = cluster.read_committed_rows(volume, "SELECT DISTINCT status FROM job")
        check_result(f"{name}, {mode}", rows == [("a",)], f"committed {rows}, error {error!r}")
exit_with_status()
