"""An offline COMMIT of the extension and another device change the two sides of a foreign key (K306).

Expected: no resolution commits an orphan, and one that leaves no orphan commits (W10, C33).
Fault: only the values that the COMMIT adds have a guard, so the volume fails `foreign_key_check`.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, code TEXT UNIQUE);
    CREATE TABLE note(id INTEGER PRIMARY KEY, job_id INT REFERENCES job ON DELETE SET NULL, body);
    CREATE TABLE photo(job_id INT REFERENCES job);
    CREATE TABLE invoice(id TEXT PRIMARY KEY, code TEXT REFERENCES job(code)) WITHOUT ROWID;
    CREATE TABLE slot(day, hour, PRIMARY KEY (day, hour));
    CREATE TABLE visit(id INTEGER PRIMARY KEY, day, hour, FOREIGN KEY (day, hour) REFERENCES slot);
    INSERT INTO job VALUES (101, 'a'), (102, 'b'), (103, 'c');
    INSERT INTO note VALUES (1, 101, 'old');
    INSERT INTO slot VALUES (1, 1), (1, 2), (2, 1);
    INSERT INTO visit VALUES (1, 1, 1);"""
INSERT_SQL = "INSERT INTO note VALUES (2, 101, 'new')"
REPLACE_SQL = f"DELETE FROM note WHERE job_id = 101; {INSERT_SQL}"
ASSIGN_SQL = "UPDATE note SET job_id = 101, body = 'new' WHERE id = 1"
MOVE_SQL = "UPDATE note SET job_id = 102"
DELETE_JOB_SQL = "DELETE FROM job WHERE id = 101"
DELETE_BOTH_SQL = f"DELETE FROM note; {DELETE_JOB_SQL}"
OTHER_MOVE_SQL = f"UPDATE note SET job_id = 103; {DELETE_JOB_SQL}"
INSERT_INVOICE_SQL = "INSERT INTO invoice VALUES ('first', '{}')"
RENAME_SQL = f"UPDATE job SET code = 'mine' WHERE id = 103; {INSERT_SQL}"
INVOICE_SQL = INSERT_INVOICE_SQL.format("theirs")
OTHER_RENAME_SQL = "UPDATE job SET code = 'theirs' WHERE id = 103"
OTHER_INVOICE_SQL = f"{OTHER_RENAME_SQL}; {INVOICE_SQL}"


def check_race(
    name: str,
    sql: str,
    concurrent_sql: str,
    resolution: str = "mine",
    must_commit: bool = False,
    orphan_sql: str = "",
) -> None:
    """Resolves with `resolution`, and a further conflict with `mine`. `orphan_sql`
    adds one orphan to the imported database."""
    volume = cluster.create_volume(SETUP_SQL + orphan_sql)
    connection = open_offline_extension(cluster, volume)
    connection.executescript(f"BEGIN; {sql}; COMMIT")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(concurrent_sql)
    for choice in (resolution, "mine"):
        for conflict in recover_commits(connection):
            arguments = ("lazypage_resolve(?, ?)", conflict["token"], choice)
            capture_error(call_function, connection, *arguments)
    call_function(connection, "lazypage_sync()")
    states = [write["state"] for write in call_function(connection, "lazypage_outbox()")]
    violations = cluster.read_exported_rows(volume, "PRAGMA foreign_key_check")
    is_correct = len(violations) == bool(orphan_sql) and not (must_commit and states)
    check_result(name, is_correct, (violations, states))


cluster = Cluster()
check_race("control: a new child", INSERT_SQL, DELETE_BOTH_SQL)
check_race("replaced children, mine", REPLACE_SQL, DELETE_BOTH_SQL)
check_race("replaced children, theirs", REPLACE_SQL, DELETE_BOTH_SQL, "theirs")
check_race("every column is assigned", ASSIGN_SQL, DELETE_JOB_SQL)
check_race("values of an update", MOVE_SQL, OTHER_MOVE_SQL, '{"job_id": 101}')
check_race(
    "values of an insert",
    INSERT_INVOICE_SQL.format("a"),
    INSERT_INVOICE_SQL.format("b"),
    '{"code": "z"}',
)
check_race("composite key", "UPDATE visit SET day = 2", "UPDATE visit SET hour = 2")
check_race("their parent key is overwritten", RENAME_SQL, OTHER_INVOICE_SQL)
check_race("their parent key is deleted", "DELETE FROM job WHERE id = 103", OTHER_INVOICE_SQL)

for name, sql, concurrent_sql, resolution in [
    ("theirs is NULL", ASSIGN_SQL, DELETE_JOB_SQL, "theirs"),
    ("values with a parent", MOVE_SQL, OTHER_MOVE_SQL, '{"job_id": 103}'),
    ("their parent key stays", RENAME_SQL, OTHER_INVOICE_SQL, "theirs"),
    ("their parent key has no child", RENAME_SQL, OTHER_RENAME_SQL, "mine"),
    (
        "renumbered rows",
        "INSERT INTO job(code) VALUES ('mine'); INSERT INTO photo VALUES (104)",
        f"INSERT INTO job VALUES (104, 'theirs'); {INVOICE_SQL}",
        "mine",
    ),
]:
    check_race(f"control: {name}", sql, concurrent_sql, resolution, must_commit=True)
check_race(
    "control: an old orphan gets another key",
    "UPDATE note SET id = 6 WHERE id = 5",
    OTHER_RENAME_SQL,
    must_commit=True,
    orphan_sql="INSERT INTO note VALUES (5, 999, 'orphan')",
)
exit_with_status()
