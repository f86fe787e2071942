"""Input: (a) a progress handler interrupts a COMMIT at each of its instructions. (b) Under its own
trace and on a stale snapshot, BEGIN IMMEDIATE assigns the current value beside a temporary table.
(c) An offline COMMIT reads through a blob handle while `mmap_size` is 0.
Expected: (a) as in plain SQLite, only the handler's last call, which follows the commit, gives an
error for a committed transaction. (b) (K404) It is refused.
(c) (K12) A concurrent change of that value is listed.
"""

import itertools
import sqlite3

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL, open_offline_extension, recover_commits

SETUP_SQL = f"""{JOBS_SQL} CREATE TABLE tag(code TEXT PRIMARY KEY, status) WITHOUT ROWID;
    INSERT INTO tag VALUES ('a', 'open'); CREATE INDEX by_body ON note(lower(body))"""
ASSIGNMENT_SQL, CREATE_SQL = "UPDATE tag SET status = 'open'", "CREATE TABLE temp.log(id UNIQUE)"
TRIGGER_SQL = f"CREATE TEMP TRIGGER assign AFTER INSERT ON log BEGIN {ASSIGNMENT_SQL}; END"
FAILING_SQL = "INSERT INTO log VALUES (2), (2)"


def attach_volume(volume: str) -> sqlite3.Connection:
    connection = sqlite3.connect("file::memory:", uri=True, isolation_level=None)
    uri = f"file:{volume}?vfs=lazypage&replica={cluster.create_path()}"
    connection.execute("ATTACH ? AS volume", (uri,))
    return connection


def has_wrong_result(connection: sqlite3.Connection, call_count: int) -> bool:
    """Commits a row under a progress handler that interrupts after `call_count` calls."""
    connection.execute("BEGIN")
    connection.execute("INSERT INTO note(body) VALUES (?)", (body := f"note {call_count}",))
    counter = itertools.count()
    connection.set_progress_handler(lambda: next(counter) >= call_count, 1)
    _, error = capture_error(connection.execute, "COMMIT")
    connection.set_progress_handler(None, 1)
    connection.rollback()
    rows = connection.execute("SELECT 1 FROM note WHERE body = ?", (body,)).fetchall()
    return bool(error) == bool(rows)


cluster = Cluster("--shards", 1)
plain = sqlite3.connect(cluster.create_path(), isolation_level=None)
plain.executescript(SETUP_SQL)
for name, connection in [
    ("plain SQLite", plain),
    ("main", connect_extension(cluster.create_volume(SETUP_SQL), cluster.create_path())),
    ("attached", attach_volume(cluster.create_volume(SETUP_SQL))),
]:
    counts = [count for count in [*range(40), 100, 1000] if has_wrong_result(connection, count)]
    check_result(f"(a) {name}", len(counts) <= 1, counts)

for name, setup_statements, statements in [
    ("later temporary table", [], [ASSIGNMENT_SQL, CREATE_SQL, FAILING_SQL]),
    ("temporary trigger", [CREATE_SQL, TRIGGER_SQL], ["INSERT INTO log VALUES (1)", FAILING_SQL]),
    ("cached page", [CREATE_SQL, ASSIGNMENT_SQL], [ASSIGNMENT_SQL, FAILING_SQL]),
    ("mmap_size", [CREATE_SQL], ["PRAGMA mmap_size = 0", "SELECT * FROM tag", ASSIGNMENT_SQL]),
]:
    for is_attached in (False, True):
        volume = cluster.create_volume(SETUP_SQL)
        connection = (
            attach_volume(volume)
            if is_attached
            else connect_extension(volume, cluster.create_path())
        )
        connection.set_trace_callback(len)
        connection.executescript(";".join(setup_statements))
        cluster.open_replica(volume).execute("UPDATE tag SET status = 'done'")
        connection.execute("BEGIN IMMEDIATE")
        for sql in statements:
            capture_error(connection.execute, sql)
        _, error = capture_error(connection.execute, "COMMIT")
        check_result(f"(b) {name}, {is_attached=}", error, error)

volume = cluster.create_volume(SETUP_SQL)
connection = open_offline_extension(cluster, volume)
connection.executescript("PRAGMA mmap_size = 0; SELECT * FROM job; BEGIN")
cursor = connection.execute("SELECT code FROM tag, (VALUES (1), (2), (3))")
with connection.blobopen("job", "status", 101, readonly=True) as blob:
    status = blob.read()
cursor.fetchall()
connection.execute("INSERT INTO note(body) VALUES (?)", (status,))
connection.commit()
cluster.open_replica(volume).execute("UPDATE job SET status = 'done' WHERE id = 101")
check_result("(c)", conflicts := recover_commits(connection), len(conflicts))
exit_with_status()
