"""Input: with default settings, one transaction drops `job`, which a note references. Its
replacement lacks that job, and either has no key (CREATE TABLE AS) or is renamed afterwards.
Expected: "a transaction fails if its DROP TABLE leaves orphans" (write-modes.md, W16, K16).
bb9feb3 and cc8123e: it commits, and the note is an orphan.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY);
    CREATE TABLE note(job_id REFERENCES job(id) ON DELETE RESTRICT);
    INSERT INTO job VALUES (1), (2);
    INSERT INTO note VALUES (2);"""
RECREATE_SQL = "DROP TABLE job; CREATE TABLE job(id INTEGER PRIMARY KEY)"
COPY_SQL = "CREATE TABLE new_job AS SELECT * FROM job WHERE id = 1"

cluster = Cluster()
for name, sql in (
    ("control: a replacement with a key", RECREATE_SQL),
    ("without a key", f"{COPY_SQL}; DROP TABLE job; ALTER TABLE new_job RENAME TO job"),
    ("renamed afterwards", f"{RECREATE_SQL}; ALTER TABLE job RENAME TO task"),
):
    _, error = capture_error(cluster.open_replica(cluster.create_volume(SETUP_SQL)).execute, sql)
    check_result(name, error, repr(error))
exit_with_status()
