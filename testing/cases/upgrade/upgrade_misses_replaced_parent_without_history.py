"""Input: release 0.2.0 queues a note for job 2 (extension), or a tick of its step (`checked`).
Another device replaces that job, and also runs VACUUM or drops an unrelated table. All programs
are upgraded, and the device syncs.
Expected: the write is refused (W10, P8.2, K275).
Fault: it commits for the other customer without a conflict. For a recording of 0.2.0, check_parents
in crates/executor/src/run/parents.rs uses `is_listed`, which is false if the rowid history is incomplete.
"""

from support import check_result, exit_with_status
from support.upgrade import QueuedWrite, upgrade_with_writes

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, customer);
    CREATE TABLE note(id INTEGER PRIMARY KEY, job_id REFERENCES job ON DELETE CASCADE);
    CREATE TABLE step(job_id INT REFERENCES job ON DELETE CASCADE, n INT, is_done,
        PRIMARY KEY(job_id, n));
    CREATE TABLE unrelated(value);
    INSERT INTO job VALUES (1, 'Ames'), (2, 'Bell');
    INSERT INTO step VALUES (1, 1, 0), (2, 1, 0);"""
REPLACE_SQL = """DELETE FROM job WHERE id = 2; INSERT INTO job(customer) VALUES ('Cole');
    INSERT INTO step VALUES (last_insert_rowid(), 1, 0);"""
QUERY = """SELECT customer FROM job
    WHERE id IN (SELECT job_id FROM note UNION SELECT job_id FROM step WHERE is_done)"""
WRITES = {
    f"{name}-{mode}": QueuedWrite(SETUP_SQL, mode, sql, REPLACE_SQL + maintenance_sql)
    for name, maintenance_sql in (
        ("control", ""),
        ("vacuum", "VACUUM"),
        ("drop", "DROP TABLE unrelated"),
    )
    for mode, sql in (
        ("extension", "INSERT INTO note(job_id) VALUES (2)"),
        ("checked", "UPDATE step SET is_done = 1 WHERE job_id = 2 AND n = 1"),
    )
}

for volume, replica in upgrade_with_writes("0.2.0", WRITES).items():
    conflict_count = len(replica.sync().conflicts)
    rows = replica.query(QUERY).rows
    check_result(volume.replace("-", ": "), conflict_count and not rows, (rows, conflict_count))
exit_with_status()
