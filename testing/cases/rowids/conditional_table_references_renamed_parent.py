"""Input: a device queues CREATE TABLE IF NOT EXISTS with a foreign key. Another device renames the
parent table or its column.
Expected: (P8.2) the write conflicts, as a plain CREATE TABLE does.
Fault: it commits a foreign key that names nothing, so every insert into the table fails.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = "CREATE TABLE job(id INTEGER PRIMARY KEY, title)"
CREATE_SQL = "CREATE TABLE IF NOT EXISTS note(job_id REFERENCES job(id), tag REFERENCES tag(name))"

cluster = Cluster("--shards", 1)
for name, concurrent_sql, expected in (
    ("control: another column", "ALTER TABLE job RENAME title TO label", False),
    ("control: a later parent", f"{CREATE_SQL}; CREATE TABLE tag(name PRIMARY KEY)", False),
    ("renamed table", "ALTER TABLE job RENAME TO task", True),
    ("renamed column", "ALTER TABLE job RENAME id TO number", True),
):
    refusals = cluster.run_race(SETUP_SQL, [CREATE_SQL], None, concurrent_sql).refusals
    check_result(name, bool(refusals) == expected, refusals)
exit_with_status()
