"""Input: an offline device inserts a row. Its next write deletes that row, and rolls back to a savepoint. The device
reads the row, syncs, and writes based on that read token. No other device writes.
Expected (P8): the write commits, as it does after a rolled-back UPDATE (control).
Fault: the token names the second write as the origin of the row, and not the insert, so the write gets `Conflict`.
"""

from support import Cluster, capture_error, check_result, exit_with_status

TABLE_SQL = "CREATE TABLE area(id INTEGER PRIMARY KEY, low, high)"
RTREE_SQL = "CREATE VIRTUAL TABLE area USING rtree_i32(id, low, high)"
cluster = Cluster()

for name, setup_sql, rolled_back_sql in (
    ("control: UPDATE", TABLE_SQL, "UPDATE area SET high = 5"),
    ("DELETE", TABLE_SQL, "DELETE FROM area WHERE high = 4"),
    ("DELETE from an R*Tree", RTREE_SQL, "DELETE FROM area WHERE high = 4"),
):
    volume = cluster.create_volume(f"{setup_sql}; CREATE TABLE note(body)")
    tablet = cluster.open_resident_replica(volume)
    tablet.set_offline(True)
    tablet.execute("INSERT INTO area VALUES (NULL, 1, 4)")
    tablet.execute(f"SAVEPOINT attempt; {rolled_back_sql}; ROLLBACK TO attempt; RELEASE attempt")
    token = tablet.query("SELECT low FROM area WHERE low <= 4").read_token
    tablet.set_offline(False)
    tablet.sync()
    _, error = capture_error(tablet.execute, "INSERT INTO note VALUES ('seen')", based_on=token)
    check_result(name, error is None, error)
exit_with_status()
