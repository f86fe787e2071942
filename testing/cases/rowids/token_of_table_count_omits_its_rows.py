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
    ("a subquery", "SELECT id, (SELECT count(*) FROM ticket) FROM ticket WHERE id = 1"),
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

for mode in ("strict", "checked", "script"):
    volume = cluster.create_volume(SETUP_SQL)
    tablet, office = (cluster.open_resident_replica(volume) for _ in range(2))
    token = tablet.query("SELECT count(*) FROM ticket").read_token
    office.execute("UPDATE ticket SET customer = 'Bob'")
    tablet.sync()
    insert_sql = "INSERT INTO ticket(customer) VALUES ('Eve')"
    statements = [insert_sql, insert_sql, "DELETE FROM ticket WHERE id = 3", insert_sql]
    errors = [capture_error(tablet.execute, it, based_on=token, mode=mode)[1] for it in statements]
    check_result(f"{mode}: an update and the token's own writes", not any(errors), errors)
exit_with_status()
