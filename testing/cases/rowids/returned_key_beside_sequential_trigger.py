"""Input: one `checked` transaction inserts a ticket with `RETURNING id`, as Django sends it. A trigger adds
a row to a log. Both tables are sequential, and no other device writes. In the controls, the log is an
ordinary table, or a second statement inserts its row.
Expected (W3, W21, PY12): each of 40 transactions commits.
Fault: about half get `Conflict`. Both rows have the same placeholder, and the device records an arbitrary one of the
two tables for the returned column.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

TRANSACTION_COUNT = 40
SETUP_SQL = """
    CREATE TABLE ticket(id INTEGER PRIMARY KEY, title);
    CREATE TABLE log(id INTEGER PRIMARY KEY, message);
    INSERT INTO log VALUES (100, 'start');
    CREATE TABLE lazypage_sequential_table(name TEXT PRIMARY KEY);
    INSERT INTO lazypage_sequential_table VALUES ('ticket');"""
SEQUENTIAL_LOG_SQL = "INSERT INTO lazypage_sequential_table VALUES ('log');"
TICKET_SQL = "INSERT INTO ticket(title) VALUES ('pump') RETURNING id"
LOG_SQL = "INSERT INTO log(message) VALUES ('created')"
TRIGGER_SQL = f"CREATE TRIGGER log_ticket AFTER INSERT ON ticket BEGIN {LOG_SQL}; END;"

cluster = Cluster()


def check_transactions(name: str, setup_sql: str, statements: list[str]) -> None:
    volume = cluster.create_volume(SETUP_SQL + setup_sql)
    connection = lazypage.connect(volume, cluster.create_path(), mode="checked", auto_sync=True)
    errors = []
    for _ in range(TRANSACTION_COUNT):
        for sql in statements:
            connection.execute(sql)
        if error := capture_error(connection.commit)[1]:
            errors.append(error)
    check_result(name, not errors, f"{len(errors)} of {TRANSACTION_COUNT} fail: {errors[:1]}")


check_transactions("control: an ordinary log", TRIGGER_SQL, [TICKET_SQL])
check_transactions("control: two statements", SEQUENTIAL_LOG_SQL, [TICKET_SQL, LOG_SQL])
check_transactions("a trigger", SEQUENTIAL_LOG_SQL + TRIGGER_SQL, [TICKET_SQL])
check_transactions(
    "a BEFORE trigger", SEQUENTIAL_LOG_SQL + TRIGGER_SQL.replace("AFTER", "BEFORE"), [TICKET_SQL]
)
exit_with_status()
