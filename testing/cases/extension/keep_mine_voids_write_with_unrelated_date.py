"""Input: offline, the extension inserts a job, which gets the rowid 3. A later commit gives job 1 a
due date in March. Another device's job takes the rowid 3. The application keeps `mine`.
Expected: the due date commits, since it does not name the new job (W20).
Fault: `void_moved_rowids` takes the "03" of the date for the rowid, and voids the UPDATE. Each
`lazypage_resolve(token, 'mine')` succeeds, but the date never commits and the conflict returns.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import call_function, open_offline_extension, recover_commits

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, title, due_date);
    CREATE TABLE note(id INTEGER PRIMARY KEY);
    INSERT INTO job VALUES (1, 'pump', NULL), (2, 'valve', NULL);"""
INSERT_SQL = "INSERT INTO job(title) VALUES (?)"

cluster = Cluster("--shards", 1)


def check_due_date(name: str, due_date: str) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute(INSERT_SQL, ("mine",))
    connection.execute("UPDATE job SET due_date = ? WHERE id = 1", (due_date,))
    cluster.open_replica(volume).execute(INSERT_SQL, ("theirs",))
    errors = []
    for _ in range(5):
        for conflict in recover_commits(connection):
            arguments = (connection, "lazypage_resolve(?, 'mine')", conflict["token"])
            errors.append(capture_error(call_function, *arguments)[1])
    conflicts = recover_commits(connection)
    rows = cluster.read_committed_rows(volume, "SELECT due_date FROM job WHERE id = 1")
    check_result(name, rows == [(due_date,)], f"{rows}, {errors=}, {conflicts=}")


check_due_date("control: a date in April", "2027-04-15")
check_due_date("a date in March", "2027-03-15")
exit_with_status()
