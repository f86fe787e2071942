"""Input: a device pins a sequential table, inserts a row online, and then goes offline. No other
device writes.
Expected: the pinned query stays readable, and has both rows (L2, L3).
Fault: it fails with `NotResident` until the next sync. The local run has a placeholder and the
commit a number, so their digests never match. bb9feb3 shows the row with its placeholder.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE lazypage_sequential_table(name TEXT PRIMARY KEY);
    CREATE TABLE invoice(id INTEGER PRIMARY KEY, amount);
    INSERT INTO invoice VALUES (1, 10);"""
SEQUENTIAL_SQL = "INSERT INTO lazypage_sequential_table VALUES ('invoice');"
QUERY = "SELECT amount FROM invoice ORDER BY amount"

cluster = Cluster()


def check_read(name: str, setup_sql: str, mode: str) -> None:
    device = cluster.open_resident_replica(cluster.create_volume(setup_sql))
    device.pin_query("invoices", QUERY)
    device.sync()
    device.execute("INSERT INTO invoice(amount) VALUES (20)", mode=mode)
    device.set_offline(True)
    result, error = capture_error(device.query, QUERY)
    actual = error or result.rows
    check_result(f"{name}, {mode}", actual == [(10,), (20,)], actual)


for write_mode in ("checked", "script"):
    check_read("control: an ordinary table", SETUP_SQL, write_mode)
    check_read("a sequential table", SETUP_SQL + SEQUENTIAL_SQL, write_mode)
exit_with_status()
