"""Input: a device queues 300 writes: each sets a job's status and adds a note to it. Meanwhile the
office changes another column of every job, and runs one migration that keeps all columns and keys.
The migrations are those that Alembic and Django generate. The device syncs.
Expected: all 300 writes commit, because two devices that assign different columns do not conflict.
270b0c88: all 300 are refused after a rebuild of any table, or a VACUUM. write-modes.md states this rule.
"""

import lazypage
from support import Cluster, build_series, check_result, exit_with_status, upload_outbox

WRITE_COUNT = 300
MIGRATIONS = {
    "control: no migration": "PRAGMA user_version = 2",
    "added column and index": "ALTER TABLE job ADD region TEXT NOT NULL DEFAULT 'north'; CREATE INDEX job_by_status ON job(status)",
    "added and filled column": "ALTER TABLE job ADD region TEXT; UPDATE job SET region = 'region ' || (id % 5)",
    "rebuild of the table": """CREATE TABLE new_job(id INTEGER PRIMARY KEY AUTOINCREMENT, status TEXT NOT NULL, due_day INT);
        INSERT INTO new_job SELECT * FROM job; DROP TABLE job; ALTER TABLE new_job RENAME TO job""",
    "rebuild of an unrelated table": """CREATE TABLE new_setting(name TEXT NOT NULL);
        INSERT INTO new_setting SELECT * FROM setting; DROP TABLE setting; ALTER TABLE new_setting RENAME TO setting""",
    "VACUUM": "VACUUM",
}
cluster = Cluster()
for name, migration in MIGRATIONS.items():
    volume = cluster.create_volume(
        f"""CREATE TABLE job(id INTEGER PRIMARY KEY AUTOINCREMENT, status TEXT, due_day INT);
        CREATE TABLE note(id INTEGER PRIMARY KEY AUTOINCREMENT, job_id INT REFERENCES job, body TEXT);
        CREATE TABLE setting(name TEXT);
        {build_series(WRITE_COUNT)} INSERT INTO job SELECT n, 'open', 1 FROM series"""
    )
    device = cluster.open_resident_replica(volume)
    device.set_offline(True)
    for job_id in range(1, WRITE_COUNT + 1):
        device.execute(
            [
                lazypage.Statement("UPDATE job SET status = 'done' WHERE id = ?", (job_id,)),
                lazypage.Statement(
                    "INSERT INTO note(job_id, body) VALUES (?, 'repaired')", (job_id,)
                ),
            ]
        )
    with cluster.open_replica(volume) as office:
        office.execute("UPDATE job SET due_day = 2")
        office.execute(migration)
    refusals = upload_outbox(device)
    rows = cluster.read_exported_rows(
        volume,
        "SELECT count(*) FROM job JOIN note ON job_id = job.id WHERE status = 'done' AND due_day = 2",
    )
    check_result(
        name,
        rows == [(WRITE_COUNT,)],
        f"{rows[0][0]} committed, {len(refusals)} refused {refusals[:1]}",
    )
exit_with_status()
