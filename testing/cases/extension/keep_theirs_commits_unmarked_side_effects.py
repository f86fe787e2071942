"""Input: one offline statement of the extension changes slot 1, and as its effect another row.
Another device changes slot 1 too. The application resolves the conflict with "theirs".
Expected: (W20, C33, K219) the resolution omits the effect with its cause, or it is refused.
cc8123e, bb9feb3: the effect commits without its cause, and was not listed. The COMMIT is not marked
as having dependent rows if REPLACE deletes a row for an UPDATE or for a row that keeps its key, if
the trigger belongs to a view, or if an INSERT trigger ran for a REPLACE, which counts as an UPDATE.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits

SETUP_SQL = """
    CREATE TABLE slot(id INTEGER PRIMARY KEY, hour INTEGER UNIQUE);
    CREATE TABLE fee(slot_id INTEGER, reason TEXT);
    INSERT INTO slot VALUES (1, 9), (2, 10);"""
VIEW_SQL = """
    CREATE VIEW calendar AS SELECT * FROM slot;
    CREATE TRIGGER move_slot INSTEAD OF UPDATE ON calendar BEGIN
        DELETE FROM slot WHERE id = 2; UPDATE slot SET hour = new.hour WHERE id = old.id;
    END"""
TRIGGER_SQL = """
    CREATE TRIGGER charge_fee AFTER {} ON slot WHEN new.hour = 8 BEGIN
        INSERT INTO fee VALUES (new.id, 'early');
    END"""
cluster = Cluster()
for name, schema_sql, offline_sql in (
    (
        "control: UPDATE trigger",
        TRIGGER_SQL.format("UPDATE"),
        "UPDATE slot SET hour = 8 WHERE id = 1",
    ),
    ("UPDATE OR REPLACE", "", "UPDATE OR REPLACE slot SET hour = 10 WHERE id = 1"),
    ("REPLACE of two rows", "", "REPLACE INTO slot VALUES (1, 10)"),
    ("INSTEAD OF trigger", VIEW_SQL, "UPDATE calendar SET hour = 10 WHERE id = 1"),
    ("INSERT trigger of REPLACE", TRIGGER_SQL.format("INSERT"), "REPLACE INTO slot VALUES (1, 8)"),
):
    volume = cluster.create_volume(SETUP_SQL + schema_sql)
    connection = open_offline_extension(cluster, volume)
    connection.execute(offline_sql)
    with cluster.open_replica(volume) as office:
        office.execute("UPDATE slot SET hour = 11 WHERE id = 1")
    for conflict in recover_commits(connection):
        capture_error(call_function, connection, "lazypage_resolve(?, 'theirs')", conflict["token"])
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT * FROM slot UNION SELECT * FROM fee")
    check_result(name, set(rows) == {(1, 11), (2, 10)}, f"committed {rows}")
exit_with_status()
