"""Input: an offline device inserts job 2 and reads it into a form. The insert is refused. It then commits under
another id: it is resolved with "mine", or retried once or twice. The form is saved with its read token.
Expected: the edit commits, because the row is the device's own. If the insert is discarded, the edit conflicts,
and "mine" then applies it to the other row (K770).
"""

from support import MODES, Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, customer TEXT UNIQUE, status TEXT);
    INSERT INTO job VALUES (1, 'first', 'done');"""
INSERT_SQL = "INSERT INTO job VALUES (?, ?, 'scheduled')"
EDIT_SQL = "UPDATE job SET status = 'cancelled' WHERE id = 2"


def insert_and_read(replica, volume: str, other_job: tuple[int, str]) -> str:
    """Returns the token of job 2, whose insert is refused because of `other_job`."""
    replica.set_offline(True)
    replica.execute(INSERT_SQL, (2, "own"))
    read_token = replica.query("SELECT id, status FROM job WHERE id = 2").read_token
    cluster.client.execute_remote(volume, INSERT_SQL, other_job)
    assert upload_outbox(replica)
    return read_token


def resolve_conflicts(replica, choice: str) -> None:
    (conflict,) = replica.list_conflicts()
    replica.resolve_conflict(conflict, choice)
    assert not upload_outbox(replica)


def check_job(name: str, volume: str, customer: str, error=None) -> None:
    rows = cluster.client.query_remote(volume, "SELECT * FROM job WHERE id = 2").rows
    check_result(name, rows == [(2, customer, "cancelled")], (error, rows))


def check_resolved_insert(mode: str) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_resident_replica(volume) as replica:
        read_token = insert_and_read(replica, volume, (2, "other"))
        resolve_conflicts(replica, "mine")
        _, error = capture_error(replica.execute, EDIT_SQL, based_on=read_token, mode=mode)
    check_job(f"the insert is resolved with mine, {mode}", volume, "own", error)


def check_retried_insert(mode: str, retry_count: int) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_resident_replica(volume) as replica:
        read_token = insert_and_read(replica, volume, (9, "own"))
        for remaining_count in reversed(range(retry_count)):
            if remaining_count == 0:
                cluster.client.execute_remote(volume, "DELETE FROM job WHERE id = 9")
            (write,) = replica.list_outbox()
            replica.retry_write(write.transaction_id)
            assert bool(upload_outbox(replica)) == (remaining_count > 0)
        _, error = capture_error(replica.execute, EDIT_SQL, based_on=read_token, mode=mode)
    check_job(f"the insert commits in retry {retry_count}, {mode}", volume, "own", error)


def check_resolved_edit(mode: str) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_resident_replica(volume) as replica:
        read_token = insert_and_read(replica, volume, (2, "other"))
        resolve_conflicts(replica, "theirs")
        replica.sync()
        replica.set_offline(True)
        replica.execute(EDIT_SQL, based_on=read_token, mode=mode)
        assert upload_outbox(replica)
        resolve_conflicts(replica, "mine")
    check_job(f"the edit is resolved with mine, {mode}", volume, "other")


cluster = Cluster("--shards", 1)
for mode in MODES:
    check_resolved_insert(mode)
    check_retried_insert(mode, 1)
    check_retried_insert(mode, 2)
    check_resolved_edit(mode)
exit_with_status()
