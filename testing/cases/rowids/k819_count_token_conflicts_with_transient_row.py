"""Input: a device counts a table. Another device inserts a row, and deletes it. The first writes based on its token.
Expected (W10): the write commits, since the count and every counted row are unchanged.
Fault: the token of `count(*)` holds all rowids, also those without a row at the read. The write gets `Conflict`.
"""

from support import Cluster, capture_error, check_result, exit_with_status

SETUP_SQL = """
    CREATE TABLE item(id INTEGER PRIMARY KEY, value); CREATE TABLE log(value);
    INSERT INTO item VALUES (1, 1), (2, 2), (3, 3);"""
cluster = Cluster()

for name, query in (
    ("control: count(value)", "SELECT count(value) FROM item"),
    ("count(*)", "SELECT count(*) FROM item"),
):
    volume = cluster.create_volume(SETUP_SQL)
    tablet, office = (cluster.open_resident_replica(volume) for _ in range(2))
    token = tablet.query(query).read_token
    office.execute("INSERT INTO item VALUES (4, 4)")
    office.execute("DELETE FROM item WHERE id = 4")
    _, error = capture_error(
        tablet.execute, "INSERT INTO log VALUES (1)", based_on=token, mode="checked"
    )
    check_result(name, error is None, error and error.kind)
exit_with_status()
