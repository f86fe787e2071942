"""K652.
Input: the reply to `fork_volume` is lost. Another administrator deletes the parent before the
client's own retry arrives.
Expected: the call returns the fork, which exists (P2.3, P5.1).
Fault: it raises `VolumeNotFound`, which means that no fork was made. The node resolves the parent
before it looks for the fork's id.
"""

import os
import signal
import time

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


def signal_stores(signal_number):
    for process in store_processes:
        os.kill(process["pid"], signal_number)


def has_volume(volume):
    return capture_error(cluster.client.query_remote, volume, "SELECT * FROM job")[1] is None


def run_scenario(deletes_parent):
    """Returns the error kind of the call that has created the fork, or None."""
    parent = cluster.create_volume("CREATE TABLE job(name)")
    fork, client = f"{parent}-fork", lazypage.Client(relay.write_config(), timeout=60)
    client.query_remote(parent, "SELECT 1")
    # The fork waits for the flush of this commit, so its reply follows the start of the outage.
    signal_stores(signal.SIGSTOP)
    try:
        cluster.client.execute_remote(parent, "INSERT INTO job VALUES ('first')")
        call = start_call(client.fork_volume, parent, fork)
        time.sleep(1)
        relay.is_dropping_all = True
    finally:
        signal_stores(signal.SIGCONT)
    assert wait_until(lambda: has_volume(fork)) and not call.done(), "no reply was lost"
    if deletes_parent:
        cluster.client.delete_volume(parent)
    relay.drop_existing_flows()
    relay.is_dropping_all = False
    _, error = call.result()
    assert has_volume(fork)
    return error and error.kind


cluster = Cluster()
relay = Relay(cluster)
store_processes = [it for it in cluster.run_command("status")["processes"] if it["role"] == "store"]
error_kind = run_scenario(deletes_parent=False)
assert error_kind is None, f"the control has failed: {error_kind}"
check_result("control: the parent remains", True, "the call succeeds")
error_kind = run_scenario(deletes_parent=True)
check_result("the parent is deleted", not error_kind, f"the fork exists; error {error_kind}")
exit_with_status()
