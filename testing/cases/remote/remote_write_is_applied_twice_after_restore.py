"""The client's own retry of a remote write is applied again on a restored volume.

Input: one call of `execute_remote` increments a counter, and its link fails after the commit. An
operator exports the volume, deletes it, and runs `import --restore` under the same name. The link
returns within the call's timeout. An HTTP client likewise repeats a request with its
`transaction_id` after such a restore. A fork can replace the volume too, and the library's
call also meets a purge.
Expected: the counter is 1. The retry returns the first outcome, or fails.
Fault: the write is dated at its arrival, so the restored volume applies it as a new one.
"""

import time
import uuid

import lazypage
from support import (
    Cluster,
    Relay,
    check_result,
    exit_with_status,
    run_lazypage,
    start_call,
    wait_until,
)
from support.clocks import ManualClock
from support.http_api import HttpClient

SCHEMA = "CREATE TABLE counter(value); INSERT INTO counter VALUES (0)"
INCREMENT = "UPDATE counter SET value = value + 1"
QUERY = "SELECT value FROM counter"

cluster = Cluster()
relay = Relay(cluster)


def read_counter(volume):
    return cluster.client.query_remote(volume, QUERY).rows[0][0]


def keep_volume(volume):
    pass


def restore_from_export(volume, *deletion_flags):
    path = cluster.create_path()
    run_lazypage("export", volume, path, check=True)
    run_lazypage("volume", "delete", volume, *deletion_flags, check=True)
    run_lazypage("import", path, volume, "--restore", check=True)


def purge_and_restore(volume):
    restore_from_export(volume, "--purge")


def restore_twice(volume):
    restore_from_export(volume)
    restore_from_export(volume)


def replace_by_fork(volume):
    cluster.client.fork_volume(volume, f"{volume}-staging")
    cluster.client.delete_volume(volume)
    cluster.client.fork_volume(f"{volume}-staging", volume)


def replace_by_earlier_fork(volume):
    """The fork lacks the first commit, so the repetition must commit."""
    run_lazypage("volume", "fork", volume, f"{volume}-staging", "--snapshot", 1, check=True)
    cluster.client.delete_volume(volume)
    cluster.client.fork_volume(f"{volume}-staging", volume)


def run_library_call(replace_volume):
    volume = cluster.create_volume(SCHEMA)
    client = lazypage.Client(relay.write_config("quic"))
    client.query_remote(volume, QUERY)
    relay.udp_filter = lambda direction, data, flow: direction == "up"
    call = start_call(client.execute_remote, volume, INCREMENT)
    assert wait_until(lambda: read_counter(volume) == 1), "the first attempt did not commit"
    relay.is_dropping_all = True
    replace_volume(volume)
    dropped_flow_count = relay.flow_count
    relay.reset_faults()
    relay.first_live_flow_index = dropped_flow_count
    result, error = call.result(timeout=40)
    relay.reset_faults()
    return read_counter(volume), error.kind if error else f"{result.status} at LSN {result.lsn}"


def run_http_repetition(replace_volume):
    volume, transaction_id = cluster.create_volume(SCHEMA), str(uuid.uuid4())
    HttpClient().post_script(volume, "execute", INCREMENT, transaction_id=transaction_id)
    replace_volume(volume)
    response = HttpClient().post_script(volume, "execute", INCREMENT, transaction_id=transaction_id)
    return read_counter(volume), f"status {response.status}"


for name, run_write, replace_volume in [
    ("control: one library call is applied once without a restore", run_library_call, keep_volume),
    (
        "control: an HTTP repetition is applied once without a restore",
        run_http_repetition,
        keep_volume,
    ),
    ("one library call is applied once across a restore", run_library_call, restore_from_export),
    (
        "an HTTP repetition is applied once across a restore",
        run_http_repetition,
        restore_from_export,
    ),
    ("one library call is applied once across a purge", run_library_call, purge_and_restore),
    ("one library call is applied once on a fork", run_library_call, replace_by_fork),
    ("an HTTP repetition is applied once across two restores", run_http_repetition, restore_twice),
    ("an HTTP repetition is applied once on a fork", run_http_repetition, replace_by_fork),
    ("an HTTP repetition commits on an earlier fork", run_http_repetition, replace_by_earlier_fork),
]:
    counter, outcome = run_write(replace_volume)
    check_result(name, counter == 1, f"counter {counter}, {outcome}")

volume = cluster.create_volume(SCHEMA)
restore_from_export(volume)
environment = ManualClock(int(time.time()) - 3600).environment
result = run_lazypage("sql", volume, "--remote", INCREMENT, environment=environment)
check_result("a first attempt commits with a slow clock", read_counter(volume) == 1, result.stderr)
exit_with_status()
