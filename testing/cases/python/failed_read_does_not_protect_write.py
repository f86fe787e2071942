"""Input: a DB-API transaction reads a setting, catches the query's error, and stores a default in its place. Between
the read and the write, another device stores a valid setting. In the control, the first value is valid JSON.
Expected (PY1): the write gets `ConflictError`, since the result of an earlier read has changed.
Fault: a query that fails is not part of the transaction's reads, so the default overwrites the other device's value.
"""

import itertools

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

cluster = Cluster()
for name, first_value in [("control: the read returns NULL", "{}"), ("the read fails", "{")]:
    volume = cluster.create_volume(
        f"CREATE TABLE setting(value); INSERT INTO setting VALUES ('{first_value}')"
    )
    connection = lazypage.connect(volume, cluster.create_path(), isolation_level=None)
    connection.execute("BEGIN")
    capture_error(connection.execute, "SELECT value ->> 'rate' FROM setting")
    cluster.client.execute_remote(volume, "UPDATE setting SET value = json_object('rate', 90)")
    connection.sync()
    _, error = capture_error(
        connection.executescript, "UPDATE setting SET value = json_object('rate', 0); COMMIT"
    )
    rows = cluster.read_committed_rows(volume, "SELECT value ->> 'rate' FROM setting")
    check_result(name, error and rows == [(90,)], f"error {error!r:.60}, rate {rows}")
for mode, has_commit in itertools.product(("strict", "checked"), (False, True)):
    volume = cluster.create_volume("CREATE TABLE setting(value); INSERT INTO setting VALUES ('{')")
    connection = lazypage.connect(volume, cluster.create_path(), mode=mode)
    for sql in ("SELECT value ->> 'rate' FROM setting", "SELECT * FROM missing", "SELECT f("):
        assert capture_error(connection.execute, sql)[1]
    if has_commit:
        cluster.client.execute_remote(volume, "UPDATE setting SET value = '{}'")
    connection.execute("INSERT INTO setting VALUES (0)")
    _, error = capture_error(connection.commit)
    check_result(f"{mode}, no sync, another commit {has_commit}", bool(error) == has_commit, error)
exit_with_status()
