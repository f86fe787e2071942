"""Input: a `submit` token's script defers foreign keys, inserts an orphan row, and then runs
PRAGMA defer_foreign_keys = '0x-1', which SQLite reads as OFF.
Expected: the write is refused, as it is with the argument 0 (A4). A deferred script that inserts the
parent after the child commits (control).
bb9feb3: the runner reads the argument as ON and permits it, SQLite forgets the violation, and the
orphan row commits.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.sql import create_client

SETUP_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY); CREATE TABLE note(job_id REFERENCES job);"

cluster = Cluster()
for prefix, argument in (("control: ", "0"), ("", "'0x-1'"), ("", "'0x+1'")):
    volume = cluster.create_volume(SETUP_SQL)
    replica = cluster.open_replica(volume, create_client(volume, "submit"))
    sql = f"""PRAGMA defer_foreign_keys = ON; INSERT INTO note VALUES (99);
        PRAGMA defer_foreign_keys = {argument}"""
    _, error = capture_error(replica.execute, sql, mode="script")
    violations = cluster.read_exported_rows(volume, "PRAGMA foreign_key_check")
    check_result(
        f"{prefix}argument {argument}", not violations, f"{error!r}, violations {violations}"
    )

volume = cluster.create_volume(SETUP_SQL)
replica = cluster.open_replica(volume, create_client(volume, "submit"))
sql = "PRAGMA defer_foreign_keys = ON; INSERT INTO note VALUES (99); INSERT INTO job VALUES (99)"
_, error = capture_error(replica.execute, sql, mode="script")
rows = cluster.read_committed_rows(volume, "SELECT id FROM note JOIN job ON id = job_id")
check_result("control: a valid deferred write", not error and rows == [(99,)], error or rows)
exit_with_status()
