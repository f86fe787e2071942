"""An offline COMMIT of the extension runs a join between two writes of one of its tables. Another device changes the joined row.

Expected: the conflict lists the read, as docs/reference/sqlite-extension.md states ("Its result has changed"; P8.1).
Fault: the conflict has no rows, so the manual's recovery commits an invoice with the old rate.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import run_offline_race

SETUP_SQL = """
    CREATE TABLE rate(kind TEXT PRIMARY KEY, amount INT);
    CREATE TABLE job(id INTEGER PRIMARY KEY, kind TEXT, status TEXT);
    CREATE TABLE invoice(job_id INTEGER PRIMARY KEY, amount INT);
    CREATE TABLE cart(kind TEXT);
    INSERT INTO rate VALUES ('pump', 10), ('roof', 20);
    INSERT INTO job VALUES (101, 'pump', 'open'), (102, 'roof', 'open');"""
BILL_SQL = """
    INSERT INTO invoice SELECT id, amount FROM job JOIN rate USING (kind) WHERE status = 'open' ORDER BY id LIMIT 1;
    UPDATE job SET status = 'billed' WHERE id = {};"""
LOOP_SQL = BILL_SQL.format(101) + BILL_SQL.format(102)
CART_SQL = """
    INSERT INTO cart VALUES ('roof');
    INSERT INTO invoice SELECT 102, sum(amount) FROM cart JOIN rate USING (kind);"""

cluster = Cluster()
for name, sql, kind in [
    ("control: first iteration of a loop", LOOP_SQL, "pump"),
    ("control: the cart stays", CART_SQL, "roof"),
    ("second iteration of a loop", LOOP_SQL, "roof"),
    ("the cart is emptied", CART_SQL + "DELETE FROM cart;", "roof"),
]:
    concurrent_writes = [f"UPDATE rate SET amount = 99 WHERE kind = '{kind}'"]
    conflicts, rows = run_offline_race(
        cluster, f"BEGIN; {sql} COMMIT", concurrent_writes, "SELECT * FROM invoice", SETUP_SQL
    )
    check_result(name, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")
exit_with_status()
