"""Input: a connection has its own trace, and an attached file in WAL mode. After BEGIN IMMEDIATE it
assigns a value in a WITHOUT ROWID table that its stale snapshot has already.
Expected: (B2, K383) the COMMIT is refused.
Fault: it succeeds, and nothing is sent.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

SETUP_SQL = """CREATE TABLE job(code TEXT PRIMARY KEY, status) WITHOUT ROWID;
    INSERT INTO job VALUES ('a', 'open');"""
cluster = Cluster()
for name, has_own_trace in (("control: no callback", False), ("own trace", True)):
    volume = cluster.create_volume(SETUP_SQL)
    connection = connect_extension(volume, cluster.create_path())
    connection.execute("ATTACH ? AS other", (f"file:{cluster.create_path()}?vfs=unix",))
    connection.executescript("PRAGMA other.journal_mode = WAL; CREATE TABLE other.log(body)")
    if has_own_trace:
        connection.set_trace_callback(len)
    cluster.open_replica(volume).execute("UPDATE job SET status = 'done'")
    sql = "BEGIN IMMEDIATE; UPDATE job SET status = 'open'; COMMIT"
    _, error = capture_error(connection.executescript, sql)
    check_result(name, error, error)
exit_with_status()
