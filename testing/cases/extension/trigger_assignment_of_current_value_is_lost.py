"""A trigger of an offline COMMIT of the extension marks a job as dirty in a WITHOUT ROWID table, where it is dirty already.
Another device clears the mark.

Expected: the conflict lists the mark, or the recovery sets it again (W8, W9; docs/reference/sqlite-extension.md: "An assignment of the
current value that the extension cannot confirm is listed as a read").
Fault: the conflict has no rows, and the job's edit commits without its mark.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, run_offline_race

SETUP_SQL = """
    CREATE TABLE export_state(job_id INTEGER PRIMARY KEY, is_dirty INT) {};
    INSERT INTO export_state VALUES (101, 1);
    CREATE TRIGGER mark_job AFTER UPDATE ON job BEGIN {}; END;"""

cluster = Cluster()
for prefix, table_option in [("control: rowid table", ""), ("WITHOUT ROWID", "WITHOUT ROWID")]:
    for name, trigger_sql in [
        ("UPDATE", "UPDATE export_state SET is_dirty = 1 WHERE job_id = new.id"),
        ("REPLACE", "REPLACE INTO export_state VALUES (new.id, 1)"),
        (
            "upsert",
            "INSERT INTO export_state VALUES (new.id, 1) ON CONFLICT DO UPDATE SET is_dirty = 1",
        ),
    ]:
        conflicts, rows = run_offline_race(
            cluster,
            "BEGIN; UPDATE job SET status = 'done' WHERE id = 101; COMMIT",
            ["UPDATE export_state SET is_dirty = 0"],
            "SELECT status, is_dirty FROM job JOIN export_state ON job_id = id",
            JOBS_SQL + SETUP_SQL.format(table_option, trigger_sql),
        )
        is_correct = conflicts or rows == [("done", 1)]
        check_result(
            f"{prefix}, {name}", is_correct, f"{len(conflicts)} conflicts, committed {rows}"
        )
exit_with_status()
