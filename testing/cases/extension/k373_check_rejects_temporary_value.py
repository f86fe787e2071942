"""Input: an offline COMMIT exchanges two values of a NOT NULL UNIQUE column with a CHECK. Another
device may change one of those rows.
Expected: (K373) it is queued, and the recovery commits it. No resolution commits a temporary value,
and a CHECK that the other device has made fail refuses the final values.
Fault: the COMMIT fails, because the CHECK rejects the derived script's temporary value.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, run_offline_race

SQL = "BEGIN; UPDATE stop SET position = -position; UPDATE stop SET position = 3 + position; COMMIT"
SETUP_SQL = """
    CREATE TABLE stop(id INTEGER PRIMARY KEY, note, maximum, position NOT NULL UNIQUE {});
    INSERT INTO stop VALUES (1, '', 9, 1), (2, '', 9, 2)"""
CHECK_SQL = "CHECK (position <= maximum)"
QUERY = "SELECT position FROM stop ORDER BY id"

cluster = Cluster()
for name, check_sql in (("control: no CHECK", ""), ("CHECK", CHECK_SQL)):
    for other_writes in ([], ["UPDATE stop SET note = 'late'"]):
        setup_sql = SETUP_SQL.format(check_sql)
        result, error = capture_error(
            run_offline_race, cluster, SQL, other_writes, QUERY, setup_sql
        )
        check_result(f"{name}, {other_writes}", result == ([], [(2,), (1,)]), error or result)

for other_sql in (
    "UPDATE stop SET position = 5 WHERE id = 1",
    "UPDATE stop SET maximum = 1 WHERE id = 1",
    "DELETE FROM stop WHERE id = 2",
):
    for resolution in ("mine", "theirs", "force"):
        volume = cluster.create_volume(SETUP_SQL.format(CHECK_SQL))
        connection = open_offline_extension(cluster, volume)
        _, error = capture_error(connection.executescript, SQL)
        if error:
            check_result(f"{other_sql}, {resolution}", False, error)
            continue
        cluster.client.execute_remote(volume, other_sql)
        call_function(connection, "lazypage_set_offline(0)")
        (write,) = call_function(connection, "lazypage_sync()")["conflicts"]
        if resolution == "force":
            arguments = ("lazypage_retry(?, 1)", write["transaction_id"])
        else:
            (conflict,) = call_function(connection, "lazypage_conflicts()")
            arguments = ("lazypage_resolve(?, ?)", conflict["token"], resolution)
        _, error = capture_error(call_function, connection, *arguments)
        call_function(connection, "lazypage_sync()")
        rows = cluster.read_committed_rows(volume, "SELECT position, maximum FROM stop")
        is_valid = all(0 < position <= maximum for position, maximum in rows)
        check_result(f"{other_sql}, {resolution}", is_valid, (rows, error))
exit_with_status()
