"""The client's own retry of a remote write is applied again on a restored volume.

Input: one call of `execute_remote` increments a counter, and its link fails after the commit. An
operator exports the volume, deletes it, and runs `import --restore` under the same name. The link
returns within the call's timeout. An HTTP client likewise repeats a request with its
`transaction_id` after such a restore.
Expected: the counter is 1. The retry returns the first outcome, or fails.
Fault: the write is dated at its arrival, so the restored volume applies it as a new one.
"""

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
from support.http_api import HttpClient

SCHEMA = "CREATE TABLE counter(value); INSERT INTO counter VALUES (0)"
INCREMENT = "UPDATE counter SET value = value + 1"
QUERY = "SELECT value FROM counter"

cluster = Cluster()
relay = Relay(cluster)


def read_counter(volume):
    return cluster.client.query_remote(volume, QUERY).rows[0][0]


def restore_from_export(volume):
    path = cluster.create_path()
    run_lazypage("export", volume, path, check=True)
    run_lazypage("volume", "delete", volume, check=True)
    run_lazypage("import", path, volume, "--restore", check=True)


def run_library_call(restores):
    volume = cluster.create_volume(SCHEMA)
    client = lazypage.Client(relay.write_config("quic"))
    client.query_remote(volume, QUERY)
    relay.udp_filter = lambda direction, data, flow: direction == "up"
    call = start_call(client.execute_remote, volume, INCREMENT)
    assert wait_until(lambda: read_counter(volume) == 1), "the first attempt did not commit"
    relay.is_dropping_all = True
    if restores:
        restore_from_export(volume)
    dropped_flow_count = relay.flow_count
    relay.reset_faults()
    relay.first_live_flow_index = dropped_flow_count
    result, error = call.result(timeout=40)
    relay.reset_faults()
    return read_counter(volume), error.kind if error else f"{result.status} at LSN {result.lsn}"


def run_http_repetition(restores):
    volume, transaction_id = cluster.create_volume(SCHEMA), str(uuid.uuid4())
    HttpClient().post_script(volume, "execute", INCREMENT, transaction_id=transaction_id)
    if restores:
        restore_from_export(volume)
    response = HttpClient().post_script(volume, "execute", INCREMENT, transaction_id=transaction_id)
    return read_counter(volume), f"status {response.status}"


for name, run_write, restores in [
    ("control: one library call is applied once without a restore", run_library_call, False),
    ("control: an HTTP repetition is applied once without a restore", run_http_repetition, False),
    ("one library call is applied once across a restore", run_library_call, True),
    ("an HTTP repetition is applied once across a restore", run_http_repetition, True),
]:
    counter, outcome = run_write(restores)
    check_result(name, counter == 1, f"counter {counter}, {outcome}")
exit_with_status()
