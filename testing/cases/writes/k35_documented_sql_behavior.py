"""K35. Input: the statements about which the documents of 0.2.0 disagreed (X7 to X10).
Expected: what write-modes.md says of scripts, and local-sql.md of connections.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE job(status); CREATE TABLE note(body)")
replica = cluster.open_replica(volume)
replica.sync()
replica.download_volume()
cluster.open_replica(volume).execute("INSERT INTO note VALUES ('other')")
replica.execute("INSERT INTO job VALUES ('own')", mode="checked")
rows = replica.query("SELECT * FROM job UNION ALL SELECT * FROM note").rows
check_result("X7: a checked commit keeps the snapshot", rows == [("own",)], rows)
replica.sync()

TEMPORARY = "CREATE TEMP TABLE t AS SELECT 1; INSERT INTO job SELECT * FROM t; DROP TABLE t"
for sql in (TEMPORARY, "PRAGMA auto_vacuum = FULL; VACUUM", "DELETE FROM note; VACUUM"):
    for mode, expected in (("checked", "SqlError"), ("script", "SqlError"), ("strict", None)):
        _, error = capture_error(replica.execute, sql, mode=mode)
        check_result(f"{mode}: {sql}", (error and error.kind) == expected, error)

connection = lazypage.connect(volume, cluster.create_path(), isolation_level=None)
_, error = capture_error(connection.execute, "CREATE TEMP TABLE t(a)")
check_result(
    "X8: a connection refuses a temporary table", error and error.kind == "SqlError", error
)
for mode in ("TRUNCATE", "WAL", "OFF"):
    connection.execute(f"PRAGMA journal_mode = {mode}")
    rows = connection.execute("PRAGMA journal_mode").fetchall()
    check_result(f"X9: journal_mode after {mode}", rows == [("truncate",)], rows)
for sql in ("PRAGMA optimize", "PRAGMA auto_vacuum = NONE", "VACUUM"):
    _, error = capture_error(connection.execute, sql)
    check_result(f"X8: a connection runs {sql}", not error, error)
exit_with_status()
