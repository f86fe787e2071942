"""Input: a table has a column from `ADD COLUMN hours REAL DEFAULT 0`, which both devices know. An
offline device assigns `hours` of an older row. Meanwhile another assigns `status` of that row.
Expected: both commit, because they assign different columns (W9).
bb9feb3: the offline write is refused. The old value is hashed as the integer 0 until any UPDATE
stores the column, and as the real 0.0 afterwards.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    INSERT INTO job VALUES (1, 'open');
    ALTER TABLE job ADD COLUMN hours {};"""
DEFINITIONS = {
    "control: INTEGER": "INTEGER NOT NULL DEFAULT 0",
    "REAL": "REAL NOT NULL DEFAULT 0",
    "REAL with a real literal": "REAL DEFAULT 1.0",
}

cluster = Cluster()
for name, definition in DEFINITIONS.items():
    race = cluster.run_race(
        SETUP_SQL.format(definition),
        ["UPDATE job SET hours = 2 WHERE id = 1"],
        "SELECT status, hours FROM job",
        "UPDATE job SET status = 'done' WHERE id = 1",
    )
    check_result(name, race.committed_rows == [("done", 2)] and not race.refusals, race)
exit_with_status()
