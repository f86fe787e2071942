"""Input: an offline COMMIT of the extension updates or deletes a job. Meanwhile a migration adds an
FTS5 index with its triggers, or a table whose foreign key references that job. The application runs
the recovery of docs/reference/sqlite-extension.md.
Expected: (C33, W12, W10) as for the same SQL in a `checked` write, a conflict, or a commit after
which the index matches its table and no foreign key is violated.
bb9feb3: the recovery commits with triggers and foreign keys off. A search for 'pump' returns the
job 'boiler', a search for 'boiler' nothing, and the invoice has no job.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import JOBS_SQL, run_offline_race

INDEX_MIGRATION = """
    CREATE VIRTUAL TABLE search USING fts5(title, content=job, content_rowid=id);
    INSERT INTO search(search) VALUES ('rebuild');
    CREATE TRIGGER update_search AFTER UPDATE ON job BEGIN
        INSERT INTO search(search, rowid, title) VALUES ('delete', old.id, old.title);
        INSERT INTO search(rowid, title) VALUES (new.id, new.title);
    END"""
INVOICE_MIGRATION = """
    CREATE TABLE invoice(job_id INTEGER NOT NULL REFERENCES job); INSERT INTO invoice VALUES (102)"""
# The name, the offline write, the migration, and a query that returns whether the write is applied
# and the count of inconsistent rows.
CASES = [
    (
        "new trigger",
        "UPDATE job SET title = 'boiler' WHERE id = 101",
        INDEX_MIGRATION,
        """SELECT (SELECT title = 'boiler' FROM job WHERE id = 101), count(*)
        FROM search('pump') WHERE title != 'pump'""",
    ),
    (
        "new foreign key",
        "DELETE FROM job WHERE id = 102",
        INVOICE_MIGRATION,
        """SELECT 102 NOT IN (SELECT id FROM job), count(*)
        FROM invoice WHERE job_id NOT IN (SELECT id FROM job)""",
    ),
]

cluster = Cluster()
for name, offline_sql, migration, query in CASES:
    volume = cluster.create_volume(JOBS_SQL)
    device, other_device = (cluster.open_resident_replica(volume) for _ in range(2))
    device.set_offline(True)
    device.execute(offline_sql, mode="checked")
    other_device.execute(migration)
    device.set_offline(False)
    # A trigger's write to an index with external content is no conflict, so that write commits.
    actual = (len(device.sync().conflicts), cluster.read_committed_rows(volume, query))
    expected = (0, [(1, 0)]) if migration == INDEX_MIGRATION else (1, [(0, 0)])
    check_result(f"control: {name}, a `checked` write", actual == expected, actual)
    conflicts, rows = run_offline_race(cluster, offline_sql, [migration], query)
    [(is_applied, inconsistent_row_count)] = rows
    actual = f"{len(conflicts)} conflicts, {is_applied=}, {inconsistent_row_count=}"
    check_result(name, (conflicts or is_applied) and not inconsistent_row_count, actual)
exit_with_status()
