"""Input: the callback of `run_transaction` inserts a debit, catches the IntegrityError of an optional
insert, and inserts a credit. That error comes from a trigger with RAISE(ROLLBACK).
Expected: both entries commit, or the call fails and neither does, as in JavaScript and in Rust's
`Replica::run_transaction` (W18, M3). In the control, the trigger has RAISE(ABORT).
0.4.0: the call returns normally, and only the credit is committed.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE ledger(entry);
    CREATE TABLE tag(name);
    CREATE TRIGGER refuse_empty_name BEFORE INSERT ON tag WHEN new.name = ''
    BEGIN SELECT RAISE({action}, 'the name is empty'); END;"""


def insert_entries(connection):
    connection.execute("INSERT INTO ledger VALUES ('debit')")
    _, error = capture_error(connection.execute, "INSERT INTO tag VALUES ('')")
    assert isinstance(error, lazypage.IntegrityError), error
    connection.execute("INSERT INTO ledger VALUES ('credit')")


cluster = Cluster()
for name, action in (("control, ABORT", "ABORT"), ("ROLLBACK", "ROLLBACK")):
    for mode in ("strict", "checked"):
        volume = cluster.create_volume(SETUP_SQL.format(action=action))
        connection = lazypage.connect(volume, cluster.create_path(), mode=mode)
        _, error = capture_error(connection.run_transaction, insert_entries)
        rows = cluster.read_committed_rows(volume, "SELECT entry FROM ledger ORDER BY entry")
        expected_rows = [] if error and action == "ROLLBACK" else [("credit",), ("debit",)]
        check_result(f"{name}, {mode}", rows == expected_rows, f"error {error!r}, rows {rows}")
exit_with_status()
