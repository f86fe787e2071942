"""Input: with a `submit` token, one `checked` transaction runs PRAGMA defer_foreign_keys = ON, a valid
INSERT, COMMIT, and the same INSERT with a parent that does not exist. The application catches that
statement's IntegrityError, and commits.
Expected: the failed statement has no effect, and a `submit` token cannot bypass foreign keys (A4, W16).
A deferred transaction that inserts the parent after the child commits (control).
bb9feb3: the orphan row commits.
"""

from lazypage import Statement
from support import Cluster, capture_error, check_result, exit_with_status
from support.sql import create_client

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY);
    CREATE TABLE note(job_id REFERENCES job);
    INSERT INTO job VALUES (1);"""
INSERT_SQL = "INSERT INTO note VALUES (?)"

cluster = Cluster()
for name, first_sql in (("control", "SELECT 1"), ("deferred", "PRAGMA defer_foreign_keys = ON")):
    volume = cluster.create_volume(SETUP_SQL)
    replica = cluster.open_resident_replica(volume, create_client(volume, "submit"))
    transaction = replica.begin_write(mode="checked")
    for arguments in ((first_sql,), (INSERT_SQL, (1,)), ("COMMIT",), (INSERT_SQL, (99,))):
        _, error = capture_error(transaction.execute, Statement(*arguments))
    capture_error(transaction.commit)
    violations = cluster.read_exported_rows(volume, "PRAGMA foreign_key_check")
    check_result(name, not violations, f"last statement {error!r}, violations {violations}")

volume = cluster.create_volume(SETUP_SQL)
replica = cluster.open_resident_replica(volume, create_client(volume, "submit"))
transaction = replica.begin_write(mode="checked")
for sql in (
    "PRAGMA defer_foreign_keys = ON",
    "INSERT INTO note VALUES (99)",
    "INSERT INTO job VALUES (99)",
):
    transaction.execute(Statement(sql))
_, error = capture_error(transaction.commit)
rows = cluster.read_committed_rows(volume, "SELECT id FROM note JOIN job ON id = job_id")
check_result("control: a valid deferred write", not error and rows == [(99,)], error or rows)
exit_with_status()
