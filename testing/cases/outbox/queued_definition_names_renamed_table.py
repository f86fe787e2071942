"""Input: a device queues a definition. Another device renames or drops a table that it names, or
renames a column that it names through a view or a foreign key, or adds an unrelated table.
Expected: the write conflicts (P8.1), as in queued_definition_names_renamed_column. An added table
causes no conflict (W12).
Fault: it commits, and then every edit fails or the view returns a constant. The added table causes
a conflict. list_named_columns in crates/executor/src/run/catalog.rs digests only columns of ordinary tables,
and takes any word of the definition for a table or column name.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, title UNIQUE, owner);
    CREATE TABLE log(body); CREATE VIEW all_jobs AS SELECT * FROM job"""
TRIGGER_SQL = """CREATE TRIGGER log_edit AFTER UPDATE ON job
    BEGIN INSERT INTO log VALUES (new.title); END"""
INDEX_SQL = "CREATE INDEX job_by_owner ON job(owner, id)"
RENAME_SQL = "ALTER TABLE job RENAME title TO heading"
cluster = Cluster()
for name, sql, concurrent_sql, is_conflict in (
    ("control: renamed column", TRIGGER_SQL, RENAME_SQL, True),
    ("control: added table", INDEX_SQL, "CREATE TABLE person(id INTEGER PRIMARY KEY)", False),
    ("renamed table", TRIGGER_SQL, "ALTER TABLE log RENAME TO audit", True),
    ("dropped table", TRIGGER_SQL, "DROP TABLE log", True),
    ("column of a view", 'CREATE VIEW titles AS SELECT "title" FROM all_jobs', RENAME_SQL, True),
    ("foreign key", "CREATE TABLE note(job_title REFERENCES job(title))", RENAME_SQL, True),
    ("table with a column's name", INDEX_SQL, "CREATE TABLE owner(id INTEGER PRIMARY KEY)", False),
):
    refusals = cluster.run_race(SETUP_SQL, [sql], None, concurrent_sql).refusals
    check_result(name, bool(refusals) == is_conflict, refusals)
exit_with_status()
