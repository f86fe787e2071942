"""Input: (a) the link fails during an online COMMIT of the extension that stores a 2 MB photo, or
that changes an FTS5 table. Its error says that the write stays queued and must not be run again. (b) An
offline COMMIT inserts 2,000 rows of 10 KB. In both cases the application then commits a small UPDATE
offline, another device commits an unrelated row, and the application runs the recovery of
docs/reference/sqlite-extension.md, and then `lazypage_retry(id, 1)`.
Expected: (C33, C35, C7, P7.2) a COMMIT that is queued can be resolved, and commits. One that cannot
be stored as rows fails in a way that tells the application to run it again. For the FTS5 row, `mine`
may instead fail, if `lazypage_discard` succeeds. The UPDATE always commits, and the outbox ends empty.
bb9feb3: (a) the write is queued as pages only. `lazypage_resolve(token, 'mine')` succeeds and sends
the same stale pages again, forever; force fails, and the outbox shows no row or SQL. It also blocks
the later COMMIT. (b) COMMIT succeeds, but resolve and force fail with LimitExceeded.
"""

from support import Cluster, Relay, build_series, capture_error, check_result, exit_with_status
from support.connectors import (
    JOBS_SQL,
    call_function,
    open_offline_extension,
    open_resident_extension,
    recover_commits,
    restore_link,
)

SETUP_SQL = f"{JOBS_SQL} CREATE TABLE photo(content); CREATE VIRTUAL TABLE report USING fts5(body)"
COUNT_QUERY = "SELECT (SELECT count(*) FROM photo) + (SELECT count(*) FROM report)"
UPDATE_SQL = "UPDATE job SET status = 'done' WHERE id = 101"

cluster = Cluster()
relay = Relay(cluster)


def discard_unresolvable_write(connection, transaction_id):
    """Discards `transaction_id` if `mine` fails for the first conflict. Returns whether it did."""
    for conflict in call_function(connection, "lazypage_conflicts()")[:1]:
        _, error = capture_error(
            call_function, connection, "lazypage_resolve(?, 'mine')", conflict["token"]
        )
        if error:
            _, error = capture_error(
                call_function, connection, "lazypage_discard(?)", transaction_id
            )
            return not error
    return False


def check_recovery(name, volume, connection, is_reported_as_queued, discardable_id=None):
    capture_error(connection.execute, UPDATE_SQL)
    with cluster.open_replica(volume) as other_replica:
        other_replica.execute("INSERT INTO note(body) VALUES ('unrelated')")
    call_function(connection, "lazypage_set_offline(0)")
    restore_link(relay, lambda: call_function(connection, "lazypage_sync()"))
    is_discarded = discardable_id and discard_unresolvable_write(connection, discardable_id)
    conflicts, error = recover_commits(connection), None
    for conflict in conflicts:
        call_function(connection, "lazypage_sync()")
        transaction_id = conflict["transaction_id"]
        _, error = capture_error(call_function, connection, "lazypage_retry(?, 1)", transaction_id)
    capture_error(call_function, connection, "lazypage_sync()")
    states = [write["state"] for write in call_function(connection, "lazypage_outbox()")]
    [(row_count,)] = cluster.read_committed_rows(volume, COUNT_QUERY)
    [(status,)] = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 101")
    must_commit = name.startswith("control") or (is_reported_as_queued and not is_discarded)
    actual = f"{row_count} rows committed, job 101 is {status}, outbox {states}, force: {error}"
    check_result(
        name, (row_count > 0 or not must_commit) and status == "done" and not states, actual
    )


for name, sql in [
    ("control: timeout, 200 KB photo", "INSERT INTO photo VALUES (randomblob(200000))"),
    ("timeout, 2 MB photo", "INSERT INTO photo VALUES (randomblob(2000000))"),
    ("timeout, FTS5 row", "INSERT INTO report VALUES ('the pump leaks')"),
]:
    volume = cluster.create_volume(SETUP_SQL)
    options = f"&config={relay.write_config()}&timeout=3s"
    connection = open_resident_extension(cluster, volume, options)
    relay.is_dropping_all = True
    capture_error(connection.execute, sql)
    error = call_function(connection, "lazypage_last_error()")
    call_function(connection, "lazypage_set_offline(1)")
    is_queued = error["error"] == "Unavailable" and "transaction_id" in error
    discardable_id = error["transaction_id"] if is_queued and "FTS5" in name else None
    check_recovery(name, volume, connection, is_queued, discardable_id)

for name, row_count in [("control: offline, 200 rows", 200), ("offline, 2,000 rows", 2000)]:
    volume = cluster.create_volume(SETUP_SQL)
    connection = open_offline_extension(cluster, volume)
    sql = f"{build_series(row_count)} INSERT INTO photo SELECT randomblob(10000) FROM series"
    _, error = capture_error(connection.execute, sql)
    check_recovery(name, volume, connection, error is None)
exit_with_status()
