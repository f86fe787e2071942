"""Input: a trigger maintains a total, and copies it to another table. An offline COMMIT of the
extension conflicts on the total, and the application supplies its value.
Expected: (W20, K219) the resolution is refused, or the copy equals the total.
Fault: the supplied total commits with a copy of the device's own total.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits

SETUP_SQL = """CREATE TABLE line(id INTEGER PRIMARY KEY, amount);
    CREATE TABLE summary(id INTEGER PRIMARY KEY, total); INSERT INTO summary VALUES (1, 0);
    CREATE TABLE balance(line_id INTEGER PRIMARY KEY, value);
    CREATE TRIGGER add_line AFTER INSERT ON line BEGIN
        INSERT INTO summary(id, total) VALUES (1, new.amount) ON CONFLICT DO UPDATE SET total = total + new.amount;
        {}
    END"""
COPY_SQL = "INSERT INTO balance SELECT new.id, total FROM summary;"

cluster = Cluster("--shards", 1)
for name, copy_sql, allowed_rows in (
    ("control: no copy", "", [(12, None)]),
    ("copy", COPY_SQL, [(7, 7), (12, 12)]),
):
    volume = cluster.create_volume(SETUP_SQL.format(copy_sql))
    connection = open_offline_extension(cluster, volume)
    connection.execute("INSERT INTO line VALUES (10, 5)")
    cluster.open_replica(volume).execute("INSERT INTO line VALUES (20, 7)")
    for conflict in recover_commits(connection):
        arguments = ("lazypage_resolve(?, ?)", conflict["token"], '{"total": 12}')
        capture_error(call_function, connection, *arguments)
    call_function(connection, "lazypage_sync()")
    query = "SELECT total, (SELECT max(value) FROM balance) FROM summary"
    [row] = cluster.read_committed_rows(volume, query)
    check_result(name, row in allowed_rows, row)
exit_with_status()
