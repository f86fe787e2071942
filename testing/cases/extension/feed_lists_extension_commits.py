"""The change feed lists what COMMITs of the extension change, with triggers, cascades and blob I/O.

Expected: applying each commit's changes to the previous rows gives the rows that the connection reads.
"""

import json

from support import Cluster, check_result, connect_extension, exit_with_status, run_lazypage

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, state, photo);
    CREATE TABLE note(id INTEGER PRIMARY KEY, job_id REFERENCES job ON DELETE CASCADE);
    CREATE TABLE total(id TEXT PRIMARY KEY, amount) WITHOUT ROWID;
    CREATE TRIGGER count_notes AFTER INSERT ON note BEGIN UPDATE total SET amount = amount + 1; END;
"""
STATEMENTS = [
    "INSERT INTO job VALUES (1, 'open', zeroblob(20000)), (2, 'open', NULL)",
    "INSERT INTO total VALUES ('notes', 0)",
    "INSERT INTO note (job_id) VALUES (1), (2), (2)",
    "BEGIN; UPDATE job SET state = 'done'; DELETE FROM job WHERE id = 2; COMMIT",
    "blob",
    "BEGIN; CREATE INDEX job_by_state ON job(state); UPDATE job SET state = 'paid'; COMMIT",
    "DELETE FROM note",
]

cluster = Cluster()
volume = cluster.create_volume(SETUP_SQL)
connection = connect_extension(volume, cluster.create_path())
connection.execute("PRAGMA foreign_keys = ON")
copy: dict[str, dict[object, object]] = {"job": {}, "note": {}, "total": {}}
lsn = 1
for sql in STATEMENTS:
    if sql == "blob":
        with connection.blobopen("job", "photo", 1) as blob:
            blob[19999] = 7
    else:
        connection.executescript(sql)
    lines = run_lazypage(
        "feed", "read", volume, "--since", str(lsn), check=True
    ).stdout.splitlines()
    for commit in map(json.loads, lines):
        lsn = commit["lsn"]
        for change in commit["changes"]:
            rows = copy[change["table"]]
            assert rows.pop(change["key"]["id"], None) == change["old"]
            if change["new"] is not None:
                rows[change["key"]["id"]] = change["new"]
    expected = {}
    for table in copy:
        cursor = connection.execute(f"SELECT * FROM {table}")
        names = [column[0] for column in cursor.description]
        expected[table] = {
            row[0]: {
                name: {"hex": value.hex()} if isinstance(value, bytes) else value
                for name, value in zip(names, row, strict=True)
            }
            for row in cursor
        }
    check_result(
        sql, len(lines) == 1 and copy == expected, f"{len(lines)} commits, {str(copy)[:200]}"
    )
exit_with_status()
