"""Input: one transaction resets the last column of a table: it drops the column and adds it again with the
same definition, so the CREATE statement is unchanged. A copy applies the feed. The control adds the
column under another name.
Expected (P10.3, FD2): the copy has the rows of the commit, or the commit is not complete.
Fault: the commit is complete and lists no change, so the copy keeps the old values. The schemas are equal,
and the key list omits the rows that DROP COLUMN has rewritten.
"""

from support import MODES, Cluster, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT, priority INTEGER DEFAULT 0);
    INSERT INTO job VALUES (1, 'pump', 5), (2, 'roof', 7);"""
JOB_QUERY = "SELECT * FROM job"

cluster = Cluster()


def check_migration(name: str, column: str, mode: str) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    copy = {row[0]: row for row in cluster.read_committed_rows(volume, JOB_QUERY)}
    with cluster.open_replica(volume) as replica:
        replica.execute(
            f"""ALTER TABLE job DROP COLUMN priority;
            ALTER TABLE job ADD COLUMN {column} INTEGER DEFAULT 0""",
            mode=mode,
        )
    [commit] = cluster.client.open_feed(volume, 1).read_commits()
    if any(change.new_name is None for change in commit.schema_changes):
        copy.clear()
    copy |= {change.key["id"]: tuple(change.new.values()) for change in commit.changes}
    expected_rows = cluster.read_committed_rows(volume, JOB_QUERY)
    copied_rows = sorted(copy.values())
    check_result(
        f"{name}, {mode}",
        not commit.is_complete or copied_rows == expected_rows,
        f"copy {copied_rows}, volume {expected_rows}, events {commit.events}",
    )


for mode in MODES:
    check_migration("control: another name", "urgency", mode)
    check_migration("the same name", "priority", mode)
exit_with_status()
