"""Input: offline, an extension connection inserts an invoice into an AUTOINCREMENT table, and
SQLite gives it the id 2. Another device inserts invoice 2 with an audit row, and deletes that
invoice.
Expected: (C33, C34, P9.1) AUTOINCREMENT never reuses an id. The row is renumbered, or is a
conflict.
bb9feb3: the documented recovery commits it with the id 2, so the audit row now describes it.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import run_offline_race

SETUP_SQL = """
    CREATE TABLE invoice(id INTEGER PRIMARY KEY AUTOINCREMENT, customer TEXT);
    CREATE TABLE audit(invoice_id INTEGER, event TEXT);
    INSERT INTO invoice(customer) VALUES ('first');"""
INSERT_SQL = """
    INSERT INTO invoice(customer) VALUES ('theirs');
    INSERT INTO audit VALUES (last_insert_rowid(), 'cancelled')"""
cluster = Cluster()
for name, concurrent_writes in (
    ("control: the id was never used", ["INSERT INTO audit VALUES (1, 'paid')"]),
    ("the id belonged to a deleted row", [INSERT_SQL, "DELETE FROM invoice WHERE id = 2"]),
):
    conflicts, rows = run_offline_race(
        cluster,
        "INSERT INTO invoice(customer) VALUES ('mine')",
        concurrent_writes,
        "SELECT event FROM invoice LEFT JOIN audit ON invoice_id = id WHERE customer = 'mine'",
        SETUP_SQL,
    )
    is_correct = rows == ([] if conflicts else [(None,)])
    check_result(name, is_correct, f"{len(conflicts)} conflicts, events of the new invoice {rows}")
exit_with_status()
