"""Input: a connection has an attached file in WAL mode. After BEGIN IMMEDIATE, a temporary trigger
assigns a value in a WITHOUT ROWID table that the stale snapshot has already.
Expected: (B2, K383) the COMMIT is refused.
Fault: it succeeds, and nothing is sent.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

SETUP_SQL = """CREATE TABLE job(code TEXT PRIMARY KEY, status) WITHOUT ROWID;
    INSERT INTO job VALUES ('a', 'open');"""
TRIGGER_SQL = """CREATE TEMP TABLE request(body);
    CREATE TEMP TRIGGER reopen AFTER INSERT ON request BEGIN UPDATE job SET status = 'open'; END"""
cluster = Cluster()
for name, mode in (("control: rollback journal", "DELETE"), ("WAL", "WAL")):
    volume = cluster.create_volume(SETUP_SQL)
    connection = connect_extension(volume, cluster.create_path())
    connection.execute("ATTACH ? AS other", (f"file:{cluster.create_path()}?vfs=unix",))
    connection.executescript(f"PRAGMA other.journal_mode = {mode}; CREATE TABLE other.log(body)")
    connection.executescript(TRIGGER_SQL)
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("UPDATE job SET status = 'done'")
    sql = "BEGIN IMMEDIATE; INSERT INTO request VALUES (1); COMMIT"
    _, error = capture_error(connection.executescript, sql)
    check_result(name, error, error)
exit_with_status()
