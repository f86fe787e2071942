"""Input: a `checked` DB-API connection replaces `lower` or NOCASE by a Unicode-aware version, which only a view or
a column definition names. It finds no booking of a customer, and writes a notice to another table. Another device
has meanwhile inserted that customer's booking. In the control, the name is ASCII, so the built-in versions match it too.
Expected: ConflictError, since the read's result has changed (C18, W5, P8.1), or the SqlError of L9.
bb9feb3: the server repeats the read with the built-in version, finds no row either, and commits the notice.
"""

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE booking(name COLLATE NOCASE);
    CREATE VIEW booking_key AS SELECT lower(name) AS name FROM booking;
    CREATE TABLE notice(body);"""


def compare_without_case(left, right):
    return (left.lower() > right.lower()) - (left.lower() < right.lower())


def commit_notice(connection):
    with connection:
        connection.execute("INSERT INTO notice VALUES ('the customer has no booking')")


cluster = Cluster()
for prefix, customer in (("control: ", "Emile"), ("", "Émile")):
    for table in ("booking_key", "booking"):
        volume = cluster.create_volume(SETUP_SQL)
        connection = lazypage.connect(volume, cluster.create_path(), mode="checked")
        connection.create_function("lower", 1, str.lower, deterministic=True)
        connection.create_collation("NOCASE", compare_without_case)
        query = (f"SELECT count(*) FROM {table} WHERE name = ?", (customer.lower(),))
        assert connection.execute(*query).fetchall() == [(0,)]
        cluster.open_replica(volume).execute("INSERT INTO booking VALUES (?)", (customer,))
        _, error = capture_error(commit_notice, connection)
        connection.sync()
        assert connection.execute(*query).fetchall() == [(1,)]
        rows = cluster.read_committed_rows(volume, "SELECT * FROM notice")
        check_result(
            f"{prefix}{customer} in {table}",
            error and not rows,
            f"{type(error).__name__}, notices {rows}",
        )
exit_with_status()
