"""Input: a trigger maintains a total. An offline write and another device each insert a line.
The application keeps `mine`.
Expected: (W20, K219) the total is the sum of both lines.
Fault: for a COMMIT of the extension, the total lacks the other device's line.
"""

from support import Cluster, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits
from support.resolution import resolve_race

SETUP_SQL = """CREATE TABLE invoice(id INTEGER PRIMARY KEY, total); INSERT INTO invoice VALUES (1, 0);
    CREATE TABLE line(code TEXT PRIMARY KEY, amount);
    CREATE TRIGGER add_line AFTER INSERT ON line
    BEGIN UPDATE invoice SET total = total + new.amount WHERE id = 1; END"""
OWN_SQL, OTHER_SQL = "INSERT INTO line VALUES ('a', 50)", "INSERT INTO line VALUES ('b', 70)"
QUERY = "SELECT total, (SELECT sum(amount) FROM line) FROM invoice"

cluster = Cluster("--shards", 1)
volume = resolve_race(cluster, SETUP_SQL, [OWN_SQL], OTHER_SQL, "mine", "checked")
rows = cluster.read_committed_rows(volume, QUERY)
check_result("control: checked write", rows == [(120, 120)], rows)

volume = cluster.create_volume(SETUP_SQL)
connection = open_offline_extension(cluster, volume)
connection.execute(OWN_SQL)
cluster.open_replica(volume).execute(OTHER_SQL)
for _ in range(3):
    for conflict in recover_commits(connection):
        call_function(connection, "lazypage_resolve(?, 'mine')", conflict["token"])
rows = cluster.read_committed_rows(volume, QUERY)
check_result("extension", rows == [(120, 120)], rows)
exit_with_status()
