"""Input: a connection to an ordinary file attaches a volume through the extension, and sets a pragma without a schema
name. (a) After `journal_mode = OFF`, it rolls a DELETE back to a savepoint, and commits. (b) After `locking_mode =
EXCLUSIVE`, it reads before and after a COMMIT of another connection of the same replica. The controls set the defaults.
Expected: the pragma is refused or has no effect, as for a main database (W25), or a later statement fails. A DELETE that
was rolled back does not commit, and a read includes the replica's acknowledged writes (C31, L1).
bb9feb3: (a) the DELETE commits, without an error. (b) The second read returns the older rows.
"""

import sqlite3

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status

QUERY = "SELECT * FROM job"
cluster = Cluster()


def attach_volume(pragma):
    """Returns a new volume, a connection that has it as main database, and one that has attached it."""
    volume, directory = (
        cluster.create_volume("CREATE TABLE job AS SELECT 'open' AS status"),
        cluster.create_path(),
    )
    direct_connection = connect_extension(volume, directory)
    connection = sqlite3.connect(f"file:{cluster.create_path()}", uri=True, isolation_level=None)
    connection.execute(f"ATTACH 'file:{volume}?vfs=lazypage&replica={directory}' AS jobs")
    connection.execute(f"PRAGMA {pragma}")
    return volume, direct_connection, connection


def roll_back_delete(pragma):
    volume, _, connection = attach_volume(pragma)
    connection.executescript("BEGIN; SAVEPOINT trial; DELETE FROM job; ROLLBACK TO trial; COMMIT")
    return cluster.read_committed_rows(volume, QUERY)


def read_after_commit(pragma):
    _, direct_connection, connection = attach_volume(pragma)
    connection.execute(QUERY).fetchall()
    direct_connection.execute("UPDATE job SET status = 'done'")
    return connection.execute(QUERY).fetchall()


for is_control, function, pragma, expected_status in (
    (True, roll_back_delete, "journal_mode = DELETE", "open"),
    (True, read_after_commit, "locking_mode = NORMAL", "done"),
    (False, roll_back_delete, "journal_mode = OFF", "open"),
    (False, read_after_commit, "locking_mode = EXCLUSIVE", "done"),
):
    rows, error = capture_error(function, pragma)
    name = f"{'control: ' if is_control else ''}{function.__name__}, {pragma}"
    check_result(name, rows == [(expected_status,)] or (error and not is_control), error or rows)
exit_with_status()
