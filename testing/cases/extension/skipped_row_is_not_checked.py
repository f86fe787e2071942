"""A constraint makes a statement of an offline COMMIT of the extension skip a row, or fail. Another device removes the cause.

Expected: the conflict lists that read (P8.1, W10; docs/reference/sqlite-extension.md, "Offline COMMITs").
Fault: the conflict has no rows, so the manual's recovery commits. The ignored row is missing, and a merge loses its tag.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import open_offline_extension, recover_commits

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status TEXT, code TEXT UNIQUE);
    CREATE TABLE tag(job_id INT REFERENCES job, name TEXT DEFAULT 'urgent', UNIQUE (job_id, name));
    CREATE TABLE contact(email TEXT, folded_email AS (lower(email)) UNIQUE);
    CREATE TABLE export_queue(job_id INT UNIQUE ON CONFLICT IGNORE);
    CREATE TABLE other(value);
    CREATE TABLE event(name TEXT);
    CREATE TRIGGER enqueue_job AFTER UPDATE OF status ON job BEGIN
        INSERT INTO export_queue VALUES (new.id); END;
    CREATE TABLE stock(quantity INT, reserved INT, CHECK (quantity >= reserved));
    CREATE TABLE badge(name TEXT UNIQUE);
    CREATE TABLE award(name TEXT);
    CREATE TRIGGER add_badge AFTER INSERT ON award BEGIN INSERT INTO badge VALUES (new.name); END;
    INSERT INTO stock VALUES (9, 5);
    INSERT INTO badge VALUES ('gold');
    INSERT INTO job VALUES (101, 'open', 'a'), (102, 'open', 'b');
    INSERT INTO tag(job_id) VALUES (101), (102);
    INSERT INTO contact VALUES ('A');
    INSERT INTO export_queue VALUES (101);"""
MERGE_SQL = (
    "UPDATE OR IGNORE tag SET job_id = 102 WHERE job_id = 101; DELETE FROM tag WHERE job_id = 101"
)
DELETE_TAG_SQL = "DELETE FROM tag WHERE job_id = 102"
DRAIN_SQL = "DELETE FROM export_queue"
UNRELATED_SQL = "INSERT INTO other VALUES (1)"


def run_race(sql: str, concurrent_sql: str, must_fail: bool) -> tuple[list, list]:
    """Returns the conflicts that the recovery leaves, and the committed events."""
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute("BEGIN")
    for statement in sql.split(";"):
        error = capture_error(connection.execute, statement)[1]
        assert bool(error) == must_fail, error
    connection.execute("INSERT INTO event VALUES ('mine')")
    connection.execute("COMMIT")
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(concurrent_sql)
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT * FROM event")
    return conflicts, rows


cluster = Cluster()
for name, sql, concurrent_sql in [
    ("control: explicit key", "INSERT OR IGNORE INTO tag VALUES (102, 'urgent')", DELETE_TAG_SQL),
    ("default in the key", "INSERT OR IGNORE INTO tag(job_id) VALUES (102)", DELETE_TAG_SQL),
    ("generated key", "INSERT OR IGNORE INTO contact VALUES ('a')", "DELETE FROM contact"),
    ("UPDATE OR IGNORE", MERGE_SQL, DELETE_TAG_SQL),
    ("ON CONFLICT IGNORE, SELECT", "INSERT INTO export_queue SELECT id FROM job", DRAIN_SQL),
    ("ON CONFLICT IGNORE, trigger", "UPDATE job SET status = 'done' WHERE id = 101", DRAIN_SQL),
    (
        "failed UPDATE",
        "UPDATE job SET code = 'b' WHERE id = 101",
        "UPDATE job SET code = 'c' WHERE id = 102",
    ),
    ("OR IGNORE, inherited", "INSERT OR IGNORE INTO award VALUES ('gold')", "DELETE FROM badge"),
    ("failed trigger", "INSERT INTO award VALUES ('gold')", "DELETE FROM badge"),
    ("failed CHECK", "UPDATE stock SET quantity = 1", "UPDATE stock SET reserved = 0"),
    ("failed DELETE of a parent", "DELETE FROM job WHERE id = 102", DELETE_TAG_SQL),
    (
        "failed INSERT of a child",
        "INSERT INTO tag VALUES (103, 'new')",
        "INSERT INTO job(id) VALUES (103)",
    ),
]:
    conflicts, rows = run_race(sql, concurrent_sql, name.startswith("failed"))
    check_result(name, conflicts and not rows, f"{len(conflicts)} conflicts, committed {rows}")
    conflicts, rows = run_race(sql, UNRELATED_SQL, name.startswith("failed"))
    check_result(f"control: {name}, unrelated write", rows and not conflicts, conflicts)
exit_with_status()
