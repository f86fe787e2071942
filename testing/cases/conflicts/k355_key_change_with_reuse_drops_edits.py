"""Input: offline, a device edits a row and changes its key. The same write inserts the old key.
Another device edits the same cell.
Expected: (W20) `theirs` omits only the assignments of that cell.
Fault: `theirs` also drops the new row.
"""

from support import Cluster, capture_error, check_result, exit_with_status, upload_outbox
from support.connectors import MAX_RECOVERY_ROUND_COUNT

SETUP_SQL = """CREATE TABLE setting(name TEXT PRIMARY KEY, value, label);
    INSERT INTO setting VALUES ('a', 1, 'old');"""
EDIT_SQL = "UPDATE setting SET value = 2 WHERE name = 'a'"
INSERT_SQL = "INSERT INTO setting VALUES ('a', 7, 'new')"


def format_rename(old_name: str, new_name: str) -> str:
    return f"UPDATE setting SET name = '{new_name}' WHERE name = '{old_name}'"


def check_edits(name: str, edits: list[str], choice: str, expected: list[str]) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    replica = cluster.open_resident_replica(volume)
    replica.set_offline(True)
    for sql in edits:
        replica.execute(sql)
    cluster.open_replica(volume).execute("UPDATE setting SET value = 5")
    error = None
    for _ in range(MAX_RECOVERY_ROUND_COUNT):
        upload_outbox(replica)
        for conflict in replica.list_conflicts()[:1]:
            _, error = capture_error(replica.resolve_conflict, conflict, choice)
    rows = cluster.read_committed_rows(volume, "SELECT name || value || label FROM setting")
    check_result(name, sorted(row[0] for row in rows) == expected, f"{rows=}, {error=}")


cluster = Cluster()
RENAME_SQL, BOTH_ROWS = format_rename("a", "b"), ["a7new", "b5old"]
check_edits("control: separate writes", [EDIT_SQL, RENAME_SQL, INSERT_SQL], "theirs", BOTH_ROWS)
check_edits("one write", [EDIT_SQL, f"{RENAME_SQL}; {INSERT_SQL}"], "theirs", BOTH_ROWS)
check_edits("all in one write", [f"{EDIT_SQL}; {RENAME_SQL}; {INSERT_SQL}"], "theirs", BOTH_ROWS)
exit_with_status()
