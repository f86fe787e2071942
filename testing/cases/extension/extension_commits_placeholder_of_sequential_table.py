"""Input: `lazypage_queue` inserts a ticket into a sequential table, and shows its placeholder.
Plain SQL on that connection then inserts a child with the placeholder.
Expected: (W18) a later write with the placeholder is refused, as in the DB-API and
`lazypage_submit`.
bb9feb3: the COMMIT succeeds. The child is committed with the negative placeholder, and belongs to
no ticket. Foreign keys are off, which is SQLite's default.
"""

from support import Cluster, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import call_function

SETUP_SQL = """
    CREATE TABLE ticket(id INTEGER PRIMARY KEY, title TEXT);
    CREATE TABLE note(ticket_id INTEGER REFERENCES ticket);
    CREATE TABLE lazypage_sequential_table(name TEXT PRIMARY KEY);"""
SEQUENTIAL_SQL = "INSERT INTO lazypage_sequential_table VALUES ('ticket')"
CHILD_SQL = "INSERT INTO note VALUES (last_insert_rowid())"
cluster = Cluster()
for name, sequential_sql, child_sql in (
    ("control: the table is not sequential", "", CHILD_SQL),
    ("control: lazypage_submit", SEQUENTIAL_SQL, f"SELECT lazypage_submit('{CHILD_SQL}')"),
    ("plain INSERT", SEQUENTIAL_SQL, CHILD_SQL),
):
    volume = cluster.create_volume(SETUP_SQL + sequential_sql)
    connection = connect_extension(volume, cluster.create_path())
    connection.execute("PRAGMA integrity_check").fetchall()
    call_function(connection, "lazypage_queue(?)", "INSERT INTO ticket(title) VALUES ('leak')")
    _, error = capture_error(connection.execute, child_sql)
    call_function(connection, "lazypage_sync()")
    query = "SELECT ticket_id FROM note WHERE ticket_id NOT IN (SELECT id FROM ticket)"
    orphan_rows = cluster.read_committed_rows(volume, query)
    check_result(name, not orphan_rows, f"error {error!r}, committed orphans {orphan_rows}")
exit_with_status()
