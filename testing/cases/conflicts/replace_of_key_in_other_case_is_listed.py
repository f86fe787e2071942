"""Input: a queued write replaces the row 'x' of a NOCASE key by 'X', and updates 'y'. Another
device updates 'y'.
Expected: (W19, W20) only 'y' is listed, and either resolution keeps the replacement.
Fault: the old 'x' is listed as another device's row. `theirs` drops the replacement, and `mine` fails.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """CREATE TABLE tag(name TEXT COLLATE NOCASE PRIMARY KEY, size);
    INSERT INTO tag VALUES ('x', 1), ('y', 1)"""
WRITE_SQL = "REPLACE INTO tag VALUES ('{}', 5); UPDATE tag SET size = 6"
cluster = Cluster()
for name, key, changed_keys in (
    ("control: same case", "x", ["y"]),
    ("other case", "X", ["y"]),
    ("other case, both rows changed", "X", ["x", "y"]),
):
    for resolution in ("mine", "theirs"):
        volume = cluster.create_volume(SETUP_SQL)
        device = cluster.open_resident_replica(volume)
        device.set_offline(True)
        device.execute(WRITE_SQL.format(key))
        for changed_key in changed_keys:
            sql = "UPDATE tag SET size = 2 WHERE name = ?"
            cluster.open_replica(volume).execute(sql, (changed_key,))
        upload_outbox(device)
        _, error = capture_error(device.resolve_conflict, device.list_conflicts()[0], resolution)
        upload_outbox(device)
        rows = cluster.read_committed_rows(volume, "SELECT * FROM tag ORDER BY name")
        kept_keys = changed_keys if resolution == "theirs" else []
        expected_rows = [
            (it.lower(), 2) if it.lower() in kept_keys else (it, 6) for it in key + "y"
        ]
        check_result(f"{name}, {resolution}", rows == expected_rows, f"{rows}, {error=}")
exit_with_status()
