"""Input: a connection reads a stock of 5. Another device takes one. The connection adds a note with `lazypage_submit`, whose
reply brings that commit. It then stores a stock that it has computed from its read, with plain SQL.
Expected (P8, write-modes.md): SQLITE_BUSY_SNAPSHOT, as without the note.
Fault: the COMMIT succeeds if the extension runs a query to derive its row changes, because that query counts as a read.
"""

import itertools

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

SETUP_SQL = """
    CREATE TABLE depot(id INTEGER PRIMARY KEY);
    CREATE TABLE part(id INTEGER PRIMARY KEY, stock, depot_id REFERENCES depot);
    CREATE TABLE note(body);
    INSERT INTO depot VALUES (1), (2);
    INSERT INTO part VALUES (1, 5, 1), (2, 3, 1);"""
WRITES = {
    "control: another value": "UPDATE part SET stock = 2 WHERE id = 1",
    "the same value": "UPDATE part SET stock = 4 WHERE id = 1",
    "beside an unchanged row": "UPDATE part SET stock = 3",
    "with an unchanged foreign key": "UPDATE part SET stock = 2, depot_id = 1 WHERE id = 1",
}

cluster = Cluster("--shards", 1)
for name, has_note in itertools.product(WRITES, (False, True)):
    volume = cluster.create_volume(SETUP_SQL)
    connection = connect_extension(volume, cluster.create_path())
    connection.execute("PRAGMA foreign_keys = ON")
    connection.execute("SELECT * FROM part").fetchall()
    cluster.client.execute_remote(volume, "UPDATE part SET stock = stock - 1 WHERE id = 1")
    if has_note:
        connection.execute("SELECT lazypage_submit('INSERT INTO note VALUES (1)')").fetchall()
    _, error = capture_error(connection.execute, WRITES[name])
    connection.close()
    rows = cluster.read_committed_rows(volume, "SELECT stock FROM part WHERE id = 1")
    label = name if has_note else f"control: without the note, {WRITES[name]}"
    check_result(label, "locked" in str(error) and rows == [(4,)], (error, rows))
exit_with_status()
