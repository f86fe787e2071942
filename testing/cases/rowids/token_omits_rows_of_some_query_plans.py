"""Input: a device reads ticket 3 and keeps the read token. Another device deletes that ticket and creates
another one, which gets rowid 3, has the same title and belongs to another customer. The first device syncs,
and deletes ticket 3 based on its token.
Expected (W10): the write gets `Conflict`. Each query either reads the ticket without sorting, grouping or
materializing it, or selects its rowid.
Fault: the token does not list the row, so the write deletes the other customer's ticket.
"""

from support import Cluster, capture_error, check_result, exit_with_status

LONG_URL = "printf('https://%01500d', 3)"
SETUP_SQL = f"""
    CREATE TABLE team(id INTEGER PRIMARY KEY, parent_id INTEGER, name TEXT);
    CREATE TABLE ticket(id INTEGER PRIMARY KEY, team_id INTEGER, title TEXT, url TEXT, customer TEXT);
    CREATE INDEX ticket_by_team ON ticket(team_id);
    CREATE INDEX ticket_by_url ON ticket(url);
    CREATE VIRTUAL TABLE document USING fts5(team_id, title, url, customer);
    CREATE VIEW visible_team AS SELECT id FROM team UNION SELECT 9;
    INSERT INTO team VALUES (1, NULL, 'north');
    INSERT INTO ticket VALUES
        (1, 1, 'noise', 'a', 'Ann'), (2, 1, 'dust', 'b', 'Ann'), (3, 9, 'leak', {LONG_URL}, 'Ann');
    INSERT INTO document SELECT team_id, title, url, customer FROM ticket;"""
SORTED_SQL = "SELECT id, title FROM ticket WHERE team_id IN ({}) ORDER BY title"
SUBTREE_SQL = """WITH RECURSIVE subtree(id) AS
    (SELECT 9 UNION ALL SELECT team.id FROM team JOIN subtree ON parent_id = subtree.id) """
JOIN_SQL = "SELECT title, name FROM {} ON team.id = team_id"

cluster = Cluster()


def check_token(name, query, table="ticket"):
    volume = cluster.create_volume(SETUP_SQL)
    tablet, office = (cluster.open_resident_replica(volume) for _ in range(2))
    token = tablet.query(query).read_token
    office.execute(f"DELETE FROM {table} WHERE rowid = 3")
    office.execute(
        f"INSERT INTO {table}(team_id, title, url, customer) VALUES (9, 'leak', {LONG_URL}, 'Bob')"
    )
    tablet.sync()
    _, error = capture_error(tablet.execute, f"DELETE FROM {table} WHERE rowid = 3", based_on=token)
    rows = cluster.read_committed_rows(volume, f"SELECT customer FROM {table} WHERE rowid = 3")
    error_kind = error and error.kind
    check_result(name, (error_kind, rows) == ("Conflict", [("Bob",)]), f"{error_kind}, rows {rows}")


check_token("control: sorted, with the rowid", SORTED_SQL.format("SELECT 9"))
check_token("control: LEFT JOIN", JOIN_SQL.format("ticket LEFT JOIN team"))
check_token("control: a short index entry", "SELECT title FROM ticket WHERE team_id = 9")
check_token(
    "sorted, with the rowid and a recursive filter",
    SUBTREE_SQL + SORTED_SQL.format("SELECT id FROM subtree"),
)
check_token(
    "sorted, with the rowid and a filter on a UNION view",
    SORTED_SQL.format("SELECT id FROM visible_team"),
)
check_token("RIGHT JOIN", JOIN_SQL.format("team RIGHT JOIN ticket"))
check_token("FULL JOIN", JOIN_SQL.format("team FULL JOIN ticket"))
check_token(
    "an index entry with an overflow page", f"SELECT title FROM ticket WHERE url = {LONG_URL}"
)
check_token("an index entry whose columns are not read", "SELECT 1 FROM ticket WHERE team_id = 9")
check_token("FTS5", "SELECT rowid, title FROM document WHERE document MATCH 'leak'", "document")
exit_with_status()
