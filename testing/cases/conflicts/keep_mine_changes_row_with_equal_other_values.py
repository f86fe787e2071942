"""Input: offline, a device edits one row. Its rowid then passes to another row, by reuse or VACUUM.
In two variants, the columns that the edit does not assign are equal in both rows, as a default is.
In the others, the edit is refused for an ordinary conflict first, and the rowid passes afterwards.
The device resolves with "mine", unless the conflict lists the row as replaced.
Expected: "mine" changes only the row that the statement matched on the device, or fails (W20,
P8.2).
973fb6c: it overwrites the unrelated row, and the sync reports nothing. bb9feb3 refuses the variant
"reuse, equal other values".
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE task({}title TEXT, priority INT DEFAULT 0);
    INSERT INTO task(title) VALUES ('a'), ('b');"""
KEYED_SQL = SETUP_SQL.format("id INTEGER PRIMARY KEY, ")
UNKEYED_SQL = SETUP_SQL.format("") + "INSERT INTO task(title) VALUES ('unrelated')"
RENAME_SQL = "UPDATE task SET title = 'renamed' WHERE title = 'b'"
PRIORITY_SQL = "UPDATE task SET priority = {} WHERE title = 'b'"
MY_SQL, THEIR_SQL = PRIORITY_SQL.format(5), PRIORITY_SQL.format(6)
REUSE = ["DELETE FROM task WHERE title = 'b'", "INSERT INTO task(title) VALUES ('unrelated')"]
SHIFT = ["DELETE FROM task WHERE title = 'a'", "VACUUM"]
DISTINCT_REUSE = [*REUSE, "UPDATE task SET priority = 1"]
UNRELATED_SQL = "SELECT title, priority FROM task WHERE title = 'unrelated'"
cluster = Cluster()

for name, setup_sql, edit_sql, before_refusal, after_refusal in (
    ("control: reuse, different other values", KEYED_SQL, RENAME_SQL, DISTINCT_REUSE, []),
    ("reuse, equal other values", KEYED_SQL, RENAME_SQL, REUSE, []),
    ("control: VACUUM before the refusal", UNKEYED_SQL, MY_SQL, [THEIR_SQL, *SHIFT], []),
    ("VACUUM, equal other values", UNKEYED_SQL, RENAME_SQL, SHIFT, []),
    ("VACUUM after the refusal", UNKEYED_SQL, MY_SQL, [THEIR_SQL], SHIFT),
    ("reuse after the refusal", KEYED_SQL, MY_SQL, [THEIR_SQL], REUSE),
):
    volume = cluster.create_volume(setup_sql)
    device, office = cluster.open_resident_replica(volume), cluster.open_replica(volume)
    device.set_offline(True)
    device.execute(edit_sql)
    for statements in (before_refusal, after_refusal):
        for sql in statements:
            office.execute(sql)
        upload_outbox(device)
    expected_rows = cluster.read_committed_rows(volume, UNRELATED_SQL)
    # An application resolves again if its first resolution is refused.
    resolution_count = 0
    while resolution_count < 3 and (conflicts := device.list_conflicts()):
        is_replaced = any(row.is_replaced for row in conflicts[0].rows)
        capture_error(device.resolve_conflict, conflicts[0], "theirs" if is_replaced else "mine")
        resolution_count += 1
        upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT title, priority FROM task")
    check_result(name, expected_rows[0] in rows, f"{rows} after {resolution_count} resolutions")
exit_with_status()
