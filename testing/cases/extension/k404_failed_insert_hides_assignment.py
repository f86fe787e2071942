"""Input: a connection has its own trace and a stale snapshot. After BEGIN IMMEDIATE it assigns the
current value in a WITHOUT ROWID table. An INSERT into a temporary table fails at its second row.
Expected: (B1, B2, C32, K404) the COMMIT is refused.
Fault: it succeeds, nothing is sent, and the value of the other device stays.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

SETUP_SQL = """CREATE TABLE job(code TEXT PRIMARY KEY, status) WITHOUT ROWID;
    INSERT INTO job VALUES ('a', 'open');"""
FAILING_STATEMENTS = ["INSERT INTO log VALUES (1), (1)"]

cluster = Cluster()
for name, has_own_trace, statements in [
    ("control: no callback", False, FAILING_STATEMENTS),
    ("control: no failure", True, ["INSERT INTO log VALUES (1), (2)"]),
    ("own trace, failed INSERT", True, FAILING_STATEMENTS),
]:
    volume = cluster.create_volume(SETUP_SQL)
    connection = connect_extension(volume, cluster.create_path())
    connection.execute("CREATE TABLE temp.log(id UNIQUE)")
    if has_own_trace:
        connection.set_trace_callback(len)
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("UPDATE job SET status = 'done'")
    connection.execute("BEGIN IMMEDIATE")
    connection.execute("UPDATE job SET status = 'open'")
    for sql in statements:
        capture_error(connection.execute, sql)
    _, error = capture_error(connection.execute, "COMMIT")
    check_result(name, error, error or cluster.read_committed_rows(volume, "SELECT * FROM job"))
exit_with_status()
