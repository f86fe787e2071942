"""Input: a device counts the tickets, and asks its user whether to delete those 3. Another device deletes one
and creates another, which gets its rowid. The first device syncs, and deletes all based on its token.
Expected (W10, write-modes.md: "every query plan, and the rows that an aggregate has read"): `Conflict`.
Fault: SQLite counts a whole table without a loop, so the token has no rows. The new ticket is deleted.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE ticket(id INTEGER PRIMARY KEY, customer TEXT);
    INSERT INTO ticket VALUES (1, 'Ann'), (2, 'Ann'), (3, 'Ann');"""
cluster = Cluster()

for name, query in (
    ("control: count(customer)", "SELECT count(customer) FROM ticket"),
    ("count(*)", "SELECT count(*) FROM ticket"),
):
    volume = cluster.create_volume(SETUP_SQL)
    tablet, office = (cluster.open_resident_replica(volume) for _ in range(2))
    token = tablet.query(query).read_token
    office.execute("DELETE FROM ticket WHERE id = 3")
    office.execute("INSERT INTO ticket(customer) VALUES ('Bob')")
    tablet.sync()
    _, error = capture_error(tablet.execute, "DELETE FROM ticket", based_on=token)
    rows = cluster.read_committed_rows(volume, "SELECT customer FROM ticket")
    error_kind = error and error.kind
    check_result(name, error_kind == "Conflict", f"{error_kind}, rows {rows}")
exit_with_status()
