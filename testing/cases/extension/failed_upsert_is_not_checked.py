"""A DO UPDATE, or the trigger of a cascade, fails in an offline COMMIT of the extension. Another device removes the cause.

Expected: the conflict lists that read (P8.1, W10; docs/reference/sqlite-extension.md, "Offline COMMITs").
Fault: the conflict has no rows, so the manual's recovery commits without the statement's change.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import open_offline_extension, recover_commits

SETUP_SQL = """
    CREATE TABLE part(id INTEGER PRIMARY KEY, code UNIQUE, quantity, reserved, CHECK (quantity >= reserved));
    CREATE TABLE hold(part_id INT REFERENCES part ON DELETE CASCADE, is_active);
    CREATE TRIGGER protect_hold BEFORE DELETE ON hold WHEN old.is_active BEGIN SELECT RAISE(ABORT, 'active'); END;
    CREATE TABLE event(name);
    INSERT INTO part VALUES (1, 'a', 9, 5), (2, 'b', 9, 5);
    INSERT INTO hold VALUES (1, 1);"""
UPSERT_SQL = "INSERT INTO part(id) VALUES (1) ON CONFLICT (id) DO UPDATE SET "
RENAME_SQL = "UPDATE part SET code = 'c' WHERE id = 2"

cluster = Cluster()
for name, sql, concurrent_sql in [
    ("control: UPDATE", "UPDATE part SET code = 'b' WHERE id = 1", RENAME_SQL),
    ("UPDATE of a new row", "UPDATE part SET code = 'b' WHERE id = '3'", RENAME_SQL),
    ("DO UPDATE, UNIQUE", UPSERT_SQL + "code = 'b'", RENAME_SQL),
    ("DO UPDATE, CHECK", UPSERT_SQL + "quantity = 1", "UPDATE part SET reserved = 0"),
    ("trigger of a cascade", "DELETE FROM part WHERE id = 1", "UPDATE hold SET is_active = 0"),
]:
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute("BEGIN")
    if "new row" in name:
        connection.execute("INSERT INTO part VALUES (3, 'z', 9, 5)")
    assert capture_error(connection.execute, sql)[1]
    connection.execute("INSERT INTO event VALUES ('failed')")
    connection.execute("COMMIT")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(concurrent_sql)
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT * FROM event")
    check_result(name, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")
exit_with_status()
