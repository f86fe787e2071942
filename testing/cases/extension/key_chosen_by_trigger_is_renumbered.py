"""Input: the INTEGER PRIMARY KEY of `total` is a date. Offline, the extension inserts the row of
the next day with an explicit key, through a summary trigger or through a view. Another device
inserts the same day. The application resolves with `mine`.
Expected: (C34, K228) `mine` does not renumber a key that the application chose.
3c1cac0: a trigger's key counts as SQLite's choice, so the amount commits under day 20270109.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits

SETUP_SQL = """
    CREATE TABLE total(day INTEGER PRIMARY KEY, amount); INSERT INTO total VALUES (20270107, 10);
    CREATE TABLE sale(code TEXT PRIMARY KEY, time TEXT, amount) WITHOUT ROWID;
    CREATE TRIGGER add_sale AFTER INSERT ON sale BEGIN
        INSERT INTO total VALUES (strftime('%Y%m%d', NEW.time), NEW.amount)
        ON CONFLICT DO UPDATE SET amount = amount + NEW.amount;
    END;
    CREATE VIEW form AS SELECT * FROM total;
    CREATE TRIGGER add_form INSTEAD OF INSERT ON form BEGIN
        INSERT INTO total VALUES (NEW.day, NEW.amount);
    END;"""

cluster = Cluster()
for name, sql in (
    ("control: a direct INSERT", "INSERT INTO total VALUES (20270108, 20)"),
    ("a summary trigger", "INSERT INTO sale VALUES ('a', '2027-01-08 10:00', 20)"),
    ("a view", "INSERT INTO form VALUES (20270108, 20)"),
):
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute(sql)
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("INSERT INTO total VALUES (20270108, 30)")
    for conflict in recover_commits(connection):
        capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT * FROM total")
    check_result(name, all(day <= 20270108 for day, _ in rows), f"committed {rows}")
exit_with_status()
