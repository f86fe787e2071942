"""An offline COMMIT of the extension inserts a row and updates it, or updates a row and deletes it. The UPDATE has a trigger.

Expected: a changed value that the trigger read is listed, and a trigger that was created meanwhile runs or prevents the
resolution (docs/reference/sqlite-extension.md, "Offline COMMITs"; P8.1, C33).
Fault: only the net change of a row selects triggers, so the conflict has no rows and the manual's recovery commits.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import run_offline_race

SETUP_SQL = """
    CREATE TABLE rate(kind TEXT PRIMARY KEY, amount INT, use_count INT DEFAULT 0);
    CREATE TABLE job(id INTEGER PRIMARY KEY, kind TEXT, status TEXT);
    CREATE TABLE invoice(job_id INTEGER PRIMARY KEY, amount INT);
    INSERT INTO rate VALUES ('roof', 20, 0);
    INSERT INTO job VALUES (102, 'roof', 'open');"""
BILL_TRIGGER_SQL = """CREATE TRIGGER bill AFTER UPDATE OF status ON job BEGIN
    REPLACE INTO invoice SELECT new.id, amount FROM rate WHERE kind = new.kind; END;"""
COUNT_TRIGGER_SQL = """CREATE TRIGGER count_use AFTER INSERT ON job BEGIN
    UPDATE rate SET use_count = use_count + 1 WHERE kind = new.kind; END;"""
UPDATE_SQL = "UPDATE job SET status = 'done' WHERE id = 102;"
INSERT_SQL = (
    "INSERT INTO job VALUES (103, 'roof', 'open'); UPDATE job SET status = 'done' WHERE id = 103;"
)
RATE_SQL = "UPDATE rate SET amount = 99"

cluster = Cluster()


def check_race(
    name, trigger_sql, sql, concurrent_sql, expected_value, query="SELECT amount FROM invoice"
):
    conflicts, rows = run_offline_race(
        cluster, f"BEGIN; {sql} COMMIT", [concurrent_sql], query, SETUP_SQL + trigger_sql
    )
    is_correct = conflicts or rows == [(expected_value,)]
    check_result(name, is_correct, f"{len(conflicts)} conflicts, committed {rows}")


check_race("control: UPDATE", BILL_TRIGGER_SQL, UPDATE_SQL, RATE_SQL, 99)
check_race("control: UPDATE, new trigger", "", UPDATE_SQL, BILL_TRIGGER_SQL, 20)
check_race("INSERT and UPDATE", BILL_TRIGGER_SQL, INSERT_SQL, RATE_SQL, 99)
check_race(
    "UPDATE and DELETE",
    BILL_TRIGGER_SQL,
    UPDATE_SQL + "DELETE FROM job WHERE id = 102;",
    RATE_SQL,
    99,
)
check_race("INSERT and UPDATE, new trigger", "", INSERT_SQL, BILL_TRIGGER_SQL, 20)
check_race(
    "a trigger's UPDATE by key matched no row",
    COUNT_TRIGGER_SQL,
    "INSERT INTO job VALUES (103, 'pump', 'open');",
    "INSERT INTO rate VALUES ('pump', 10, 0)",
    1,
    "SELECT use_count FROM rate WHERE kind = 'pump'",
)
exit_with_status()
