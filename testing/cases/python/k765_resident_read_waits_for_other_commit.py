"""Input: the servers are unreachable. Three connections share a replica. One waits in a `script` commit. The second,
with a shorter `timeout`, has queued a later write. The third reads a resident row of another table. In the control,
the second has written nothing.
Expected (B5, K557): as in release 0.4.0, the read needs no network. It can leave out the awaited write and the later one.
Fault: it waits for the first connection's outcome, and fails with UnavailableError.
"""

import lazypage
from support import (
    Cluster,
    Relay,
    capture_error,
    check_result,
    exit_with_status,
    start_call,
    wait_until,
)

SETUP_SQL = "CREATE TABLE job(status); INSERT INTO job VALUES ('open'); CREATE TABLE event(name)"

cluster = Cluster()
relay = Relay(cluster)


def insert_event(connection):
    connection.execute("INSERT INTO event VALUES ('arrived')")
    connection.commit()


def check_read(name, has_later_write):
    volume, directory = cluster.create_volume(SETUP_SQL), cluster.create_path()
    options = {"config": str(relay.write_config()), "mode": "script", "check_same_thread": False}
    first, second, reader = (
        lazypage.connect(volume, directory, timeout=timeout, **options) for timeout in (12, 2, 2)
    )
    reader.execute("PRAGMA integrity_check").fetchall()
    relay.is_dropping_all = True
    commit = start_call(insert_event, first)
    assert wait_until(reader.replica.list_outbox), "the first write is not in the outbox"
    if has_later_write:
        assert capture_error(insert_event, second)[1].is_queued
    rows, error = capture_error(lambda: reader.execute("SELECT status FROM job").fetchall())
    check_result(name, rows == [("open",)], repr(error or rows))
    relay.reset_faults()
    commit.result()


check_read("control: no later write", has_later_write=False)
check_read("a later write has timed out", has_later_write=True)
exit_with_status()
