"""Input: table `part` has no primary key. Offline, a device updates or deletes the part 'b'.
Another device deletes 'a', and then runs VACUUM or rebuilds the table, so that 'c' gets the rowid
of 'b'. The first device resolves its conflict with "mine".
Expected: (W20, P8.2, C33) "mine" changes only the row that the statement matched on the device, or
fails. The part 'c' stays as it is.
bb9feb3: the resolution pins the statement to the old rowid. It changes or deletes 'c', leaves 'b'
unchanged, and the sync reports no conflict.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox
from support.connectors import call_function, open_offline_extension, recover_commits

SETUP_SQL = """
    CREATE TABLE part(code TEXT, stock INT);
    INSERT INTO part VALUES ('a', 1), ('b', 2), ('c', 2);"""
REBUILD_SQL = """
    CREATE TABLE new_part(code TEXT, stock INT);
    INSERT INTO new_part(code, stock) SELECT code, stock FROM part;
    DROP TABLE part; ALTER TABLE new_part RENAME TO part"""
UPDATE_SQL = "UPDATE part SET stock = 50 WHERE code = 'b'"
DELETE_SQL = "DELETE FROM part WHERE code = 'b'"
cluster = Cluster()


def commit_concurrent_writes(volume: str, maintenance_sql: str) -> None:
    with cluster.open_replica(volume) as office:
        office.execute("DELETE FROM part WHERE code = 'a'")
        office.execute(maintenance_sql)


def resolve_in_replica(volume: str, sql: str, maintenance_sql: str) -> int:
    """Returns the number of writes that remain refused."""
    replica = cluster.open_resident_replica(volume)
    replica.set_offline(True)
    replica.execute(sql)
    commit_concurrent_writes(volume, maintenance_sql)
    upload_outbox(replica)
    for conflict in replica.list_conflicts():
        capture_error(replica.resolve_conflict, conflict, "mine")
    return len(upload_outbox(replica))


def resolve_in_extension(volume: str, sql: str, maintenance_sql: str) -> int:
    """Returns the number of writes that remain refused."""
    connection = open_offline_extension(cluster, volume)
    connection.execute(sql)
    commit_concurrent_writes(volume, maintenance_sql)
    for conflict in recover_commits(connection):
        capture_error(call_function, connection, "lazypage_resolve(?, 'mine')", conflict["token"])
    return len(call_function(connection, "lazypage_sync()")["conflicts"])


for name, maintenance_sql in (
    ("control: the rowids stay", "SELECT 1"),
    ("VACUUM", "VACUUM"),
    ("table rebuild", REBUILD_SQL),
):
    for resolve_write in (resolve_in_replica, resolve_in_extension):
        for sql, expected_rows in ((UPDATE_SQL, [("b", 50), ("c", 2)]), (DELETE_SQL, [("c", 2)])):
            volume = cluster.create_volume(SETUP_SQL)
            refused_count = resolve_write(volume, sql, maintenance_sql)
            rows = cluster.read_committed_rows(volume, "SELECT * FROM part ORDER BY code")
            check_result(
                f"{name}, {resolve_write.__name__}, {sql.split()[0]}",
                rows == ([("b", 2), ("c", 2)] if refused_count else expected_rows),
                f"{refused_count} refused writes, committed {rows}",
            )
exit_with_status()
