"""Input: an offline COMMIT of the extension inserts a job. Another device inserts one too, with the
same rowid. The application resolves the conflict with `["theirs"]`, the documented form with one
choice for each row, or with an object of values.
Expected: (W20, P8.3) `["theirs"]` omits the insert, as `theirs` does. Values are stored, or the
call fails.
3c1cac0: `lazypage_resolve` treats every resolution other than the word `theirs` as `mine` if a
rowid is taken. The call succeeds, and the device's own row commits.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.connectors import JOBS_SQL, call_function, open_offline_extension, recover_commits

INSERT_SQL = "INSERT INTO job(title, status) VALUES (?, 'open')"

cluster = Cluster()


def check_resolution(name: str, resolution: str, expected_rows: list[tuple[str]]) -> None:
    volume = cluster.create_volume(JOBS_SQL)
    connection = open_offline_extension(cluster, volume)
    connection.execute(INSERT_SQL, ("mine",))
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(INSERT_SQL, ("theirs",))
    (conflict,) = recover_commits(connection)
    assert len(conflict["rows"]) == 1, conflict
    arguments = (conflict["token"], resolution)
    _, error = capture_error(call_function, connection, "lazypage_resolve(?, ?)", *arguments)
    call_function(connection, "lazypage_sync()")
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE title = 'mine'")
    is_correct = rows == ([] if error else expected_rows)
    check_result(name, is_correct, f"committed {rows}, error {error!r}")


check_resolution("control: mine", "mine", [("open",)])
check_resolution("control: theirs", "theirs", [])
check_resolution("theirs for each row", '["theirs"]', [])
check_resolution("values", '{"status": "review"}', [("review",)])
exit_with_status()
