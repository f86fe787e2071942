"""Input: (a) an insert-only token fires a trigger that deletes a row. (b) A `read` token exports a
volume from which a large row was deleted before its first use.
Expected: (K30) the token cannot delete a row or define a trigger, but the owner's trigger runs
with the owner's rights (A6). The export lacks the deleted text (A3).
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.sql import create_client

SETUP_SQL = """
    CREATE TABLE job(name); INSERT INTO job VALUES ('pump');
    CREATE TABLE note(body); INSERT INTO note VALUES (replace(hex(zeroblob(5000)), '00', 'secret'));
    CREATE TRIGGER close_job AFTER INSERT ON note BEGIN DELETE FROM job; END;"""

cluster = Cluster("--shards", 1)
volume = cluster.create_volume(SETUP_SQL)
device = cluster.open_replica(volume, create_client(volume, "submit", "--allow-insert", "note"))
for name, sql, expected_rows in (
    ("DELETE", "DELETE FROM job", [("pump",)]),
    ("own trigger", "CREATE TRIGGER own AFTER INSERT ON note BEGIN SELECT 1; END", [("pump",)]),
    ("temporary", "CREATE TEMP TRIGGER own AFTER INSERT ON note BEGIN SELECT 1; END", [("pump",)]),
    ("DROP TRIGGER", "DROP TRIGGER close_job", [("pump",)]),
    ("(a) trigger", "INSERT INTO note VALUES (1)", []),
):
    _, error = capture_error(device.execute, sql, mode="script")
    rows = cluster.read_committed_rows(volume, "SELECT * FROM job")
    check_result(name, rows == expected_rows and bool(error) == bool(rows), error or rows)

volume = cluster.create_volume(SETUP_SQL)
cluster.open_replica(volume).execute("DELETE FROM note")
create_client(volume, "read").export_file(volume, path := cluster.create_path())
match_count = path.read_bytes().count(b"secretsecret")
check_result("(b) free pages", match_count == 0, match_count)
exit_with_status()
