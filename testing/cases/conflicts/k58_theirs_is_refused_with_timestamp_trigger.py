"""Input: a trigger sets `changed_at` in each updated job. A device assigns a status and a note, and the office assigns
the status. The device keeps theirs. In the control, the device assigns only the status.
Expected: the office's status and the device's note are stored, with a new time. If the trigger's value or condition
reads another column, "theirs" fails and the office's row stays.
Fault: "theirs" fails for a plain modification time, or replaces another value of the office.
"""

import itertools

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status, note, changed_at);
    INSERT INTO job VALUES (1, 'open', NULL, NULL);
    CREATE TRIGGER set_time AFTER UPDATE {} BEGIN UPDATE job SET changed_at = {} WHERE id = new.id; END;"""
TIME_SQL = "strftime('%Y-%m-%d %H:%M:%f', 'now')"
COLUMNS_EVENT = "OF status, note ON job"
# The trigger's event and value, and whether that is a modification time.
TRIGGERS = [
    (COLUMNS_EVENT, TIME_SQL, True),
    ("ON job WHEN new.changed_at IS old.changed_at", "CURRENT_TIMESTAMP", True),
    (f"{COLUMNS_EVENT} WHEN new.status <> 'open'", TIME_SQL, False),
    (COLUMNS_EVENT, f"new.status || {TIME_SQL}", False),
    (COLUMNS_EVENT, "'device'", False),
]
QUERY = "SELECT status, note, changed_at = 'office' FROM job"

cluster = Cluster("--shards", 1)
for (event, value, is_time), has_note in itertools.product(TRIGGERS, (False, True)):
    volume = cluster.create_volume(SETUP_SQL.format(event, value))
    with cluster.open_resident_replica(volume) as device:
        assignments = "status = 'done'" + ", note = 'valve'" * has_note
        device.queue_script(f"UPDATE job SET {assignments} WHERE id = 1")
        cluster.client.execute_remote(
            volume, "UPDATE job SET status = 'office'; UPDATE job SET changed_at = 'office'"
        )
        device.sync()
        _, error = capture_error(device.resolve_conflict, device.list_conflicts()[0], "theirs")
        failed_count = len(device.sync().conflicts)
    expected_row = ("office", "valve", 0) if has_note and is_time else ("office", None, 1)
    is_refused = has_note and not is_time
    rows = cluster.read_committed_rows(volume, QUERY)
    check_result(
        f"{event}, {value}, note {has_note}",
        (rows, bool(error), failed_count) == ([expected_row], is_refused, is_refused),
        (rows, error, failed_count),
    )
exit_with_status()
