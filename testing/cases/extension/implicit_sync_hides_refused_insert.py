"""Input: an application inserts a job and keeps its `lastrowid`. The write is queued: an offline
COMMIT of the extension, or a DB-API commit that timed out. Another device inserts a job, which gets
that rowid. The application then runs `UPDATE job SET status = 'done' WHERE id = lastrowid` after an
implicit sync: that of opening the extension, or `auto_sync`, the default of SQLAlchemy and Django.
Expected: (P7.4, W14, P8.1) no call has reported the refusal, so the UPDATE that names the rowid of
the refused insert is blocked or fails. The other device's job stays 'open'. Opening succeeds.
bb9feb3: the implicit sync discards its report and marks the refusal as reported. The UPDATE commits
on the other device's job, without an error.
"""

import lazypage
from support import Cluster, Relay, capture_error, check_result, connect_extension, exit_with_status
from support.connectors import JOBS_SQL

INSERT_SQL = "INSERT INTO job(title, status) VALUES (?, 'open')"
UPDATE_SQL = "UPDATE job SET status = 'done' WHERE id = ?"
MAX_ATTEMPT_COUNT = 10

cluster = Cluster()
relay = Relay(cluster)


def insert_other_job(volume):
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute(INSERT_SQL, ("theirs",))


def check_other_job(name, volume, error):
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE title = 'theirs'")
    check_result(name, rows == [("open",)], f"error {error!r}, the other device's job is {rows}")


for name, options in [("control: extension, no implicit sync", "&offline=1"), ("extension", "")]:
    volume, directory = cluster.create_volume(JOBS_SQL), cluster.create_path()
    connection = connect_extension(volume, directory)
    connection.executescript("PRAGMA integrity_check; SELECT lazypage_set_offline(1)")
    job_id = connection.execute(INSERT_SQL, ("mine",)).lastrowid
    connection.close()
    insert_other_job(volume)
    connection, error = capture_error(connect_extension, volume, directory, options)
    check_result(f"control: opening with {options=}", not error, repr(error))
    if connection:
        _, error = capture_error(connection.execute, UPDATE_SQL, (job_id,))
        connection.executescript("SELECT lazypage_set_offline(0); SELECT lazypage_sync()")
    check_other_job(name, volume, error)

for name, auto_sync in [("control: DB-API without auto_sync", False), ("DB-API, auto_sync", True)]:
    volume = cluster.create_volume(JOBS_SQL)
    connection = lazypage.connect(
        volume, cluster.create_path(), relay.write_config(), timeout=3, auto_sync=auto_sync
    )
    job_id = connection.execute(INSERT_SQL, ("mine",)).lastrowid
    relay.is_dropping_all = True
    _, error = capture_error(connection.commit)
    assert isinstance(error, lazypage.UnavailableError) and error.transaction_id, error
    insert_other_job(volume)
    relay.reset_faults()
    connection.isolation_level = None
    for _ in range(MAX_ATTEMPT_COUNT):
        _, error = capture_error(connection.execute, UPDATE_SQL, (job_id,))
        if not isinstance(error, lazypage.UnavailableError) or error.transaction_id:
            break
    capture_error(connection.sync)
    check_other_job(name, volume, error)
exit_with_status()
