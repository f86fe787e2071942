"""Input: an offline COMMIT of the extension fires triggers, and one of its columns conflicts. The
application keeps `theirs`, or supplies a value.
Expected: (W20, K219) the rest commits with its effects, unless those may depend on that column.
Fault: the resolution is refused, or commits an effect of the omitted value.
"""

import json

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, title, status);
    CREATE TABLE note(id INTEGER PRIMARY KEY, body);
    CREATE TABLE summary(id INTEGER PRIMARY KEY, total);
    INSERT INTO job VALUES (1, 'pump', 'open'); INSERT INTO summary VALUES (1, 0);"""
ONE_UPDATE_SQL = "UPDATE job SET title = 'valve', status = 'done'"
TWO_UPDATES_SQL = "UPDATE job SET status = 'done'; UPDATE job SET title = 'valve'"
RESULT_SQL = "SELECT title, status, (SELECT group_concat(body) FROM note) FROM job"
VIEW_SQL = "CREATE VIEW alias(a, b, c) AS SELECT id, title, status FROM job;"
GENERATED_SQL = "ALTER TABLE job ADD label AS (upper(status));"


def run_race(
    schema_sql: str, own_sql: str, other_sql: str, choice: str
) -> tuple[str, Exception | None]:
    """Returns the volume, and the error of the resolution."""
    volume = cluster.create_volume(SETUP_SQL + schema_sql)
    connection = open_offline_extension(cluster, volume)
    connection.executescript(f"BEGIN; {own_sql}; COMMIT")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(other_sql)
    (conflict,) = recover_commits(connection)
    token = conflict["token"]
    _, error = capture_error(call_function, connection, "lazypage_resolve(?, ?)", token, choice)
    call_function(connection, "lazypage_sync()")
    return volume, error


cluster = Cluster()
for schema_sql, event, value, own_sql, is_refused in [
    ("", "UPDATE OF title", "new.title", ONE_UPDATE_SQL, False),
    ("", "UPDATE OF title", "new.title", TWO_UPDATES_SQL, False),
    ("", "UPDATE", "new.title", ONE_UPDATE_SQL, False),
    ("", "UPDATE", "new.title", TWO_UPDATES_SQL, True),
    ("", "UPDATE OF status", "new.title", ONE_UPDATE_SQL, True),
    ("", "UPDATE OF title", 'new."Status"', ONE_UPDATE_SQL, True),
    (VIEW_SQL, "UPDATE OF title", "(SELECT c FROM alias)", ONE_UPDATE_SQL, True),
    (
        VIEW_SQL.replace("id, title, status", "*"),
        "UPDATE",
        "(SELECT c FROM alias)",
        ONE_UPDATE_SQL,
        True,
    ),
    (GENERATED_SQL, "UPDATE OF title", "new.label", ONE_UPDATE_SQL, True),
]:
    trigger_sql = f"""CREATE TRIGGER log AFTER {event} ON job WHEN new.title = 'valve'
        BEGIN INSERT INTO note(body) VALUES ({value}); END"""
    for choice, status in [("theirs", "cancelled"), (json.dumps({"status": "review"}), "review")]:
        volume, error = run_race(
            schema_sql + trigger_sql, own_sql, "UPDATE job SET status = 'cancelled'", choice
        )
        rows = cluster.read_committed_rows(volume, RESULT_SQL)
        expected = ("pump", "cancelled", None) if is_refused else ("valve", status, "valve")
        is_correct = rows == [expected] and (error is not None) == is_refused
        check_result(f"{event}, {value}, {own_sql}, {choice}", is_correct, f"{rows=}, {error=}")

TOTAL_SQL = """CREATE TRIGGER add_note AFTER INSERT ON note
    BEGIN UPDATE summary SET total = total + new.body WHERE id = 1; END"""
for choice, total in [(json.dumps({"total": 12}), 12), ("theirs", 7)]:
    volume, error = run_race(
        TOTAL_SQL, "INSERT INTO note VALUES (10, 5)", "INSERT INTO note VALUES (20, 7)", choice
    )
    rows = cluster.read_committed_rows(volume, "SELECT total, sum(body) FROM summary, note")
    check_result(f"total, {choice}", rows == [(total, total)], f"{rows=}, {error=}")
exit_with_status()
