"""Input: another device commits to an unrelated table, or nothing in the control. The reply to a `lazypage_submit` brings that commit.
The connection then runs BEGIN, SELECT, UPDATE and COMMIT, online or offline. No commit follows its BEGIN.
Expected (E2): it commits or is queued, since it has read the snapshot that it writes.
Fault: SQLITE_BUSY_SNAPSHOT. The transaction's own SELECT does not count as a read.
"""

import itertools

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, hours);
    CREATE TABLE log(value);
    INSERT INTO job VALUES (1, 0);"""
TRANSACTION_SQL = "BEGIN; SELECT hours FROM job; UPDATE job SET hours = 1 WHERE id = 1; COMMIT"

cluster = Cluster("--shards", 1)
for has_other_commit, is_offline in itertools.product((False, True), repeat=2):
    volume = cluster.create_volume(SETUP_SQL)
    connection = connect_extension(volume, cluster.create_path())
    connection.execute("PRAGMA integrity_check").fetchall()
    if has_other_commit:
        cluster.client.execute_remote(volume, "INSERT INTO log VALUES (1)")
    for _ in range(2):
        connection.execute("SELECT lazypage_submit('INSERT INTO log VALUES (2)')")
    connection.execute("SELECT lazypage_set_offline(?)", (is_offline,))
    _, error = capture_error(connection.executescript, TRANSACTION_SQL)
    name = "a hidden sync" if has_other_commit else "control: no other commit"
    check_result(f"{name}, offline {is_offline}", not error, error and error.sqlite_errorname)
    connection.close()
exit_with_status()
