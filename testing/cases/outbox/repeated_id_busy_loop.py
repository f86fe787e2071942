"""Input: a device with a `submit` token commits a write. After a flush, it sends the same id again with
a `created_lsn` above the LSN of that commit, and keeps its connection. The device is then revoked.
Expected (P2.3, A9): the request gets an outcome or an error, at the latest after the revocation.
bb9feb3: the sequencer remembers the id, and the outcome lookup skips its layer, so the node repeats
both until the client disconnects. The loop takes a whole core, and `device revoke` does not end it.
"""

import os
import time

from support import Cluster, check_result, exit_with_status, read_process_tree, run_lazypage
from support.transport import build_exchange, create_device_token, get_leader_name, send_request

cluster = Cluster()


def send_write(volume, token, transaction_id, created_lsn):
    """Sends an Exchange with one script. Returns the response."""
    reference = {0: transaction_id, 1: created_lsn}
    exchange = build_exchange("INSERT INTO job VALUES ('new')", reference)
    return send_request(cluster, get_leader_name(volume), token, volume, exchange)


def read_cpu_seconds(pid):
    return int(read_process_tree(pid)[pid][13]) / os.sysconf("SC_CLK_TCK")


for label, created_lsn in (("control", 1), ("trigger", 9)):
    volume, transaction_id = cluster.create_volume("CREATE TABLE job(status)"), os.urandom(16)
    token = create_device_token(volume, "submit", f"device{created_lsn}")
    pid = cluster.get_node_pids()[get_leader_name(volume)]
    send_write(volume, token, transaction_id, 1).read()
    rows = cluster.read_committed_rows(volume, "SELECT status FROM job")
    check_result("control: the first request commits", rows == [("new",)], rows)
    run_lazypage("gc", volume, check=True)  # A flush also occurs every 60 s.
    response = send_write(volume, token, transaction_id, created_lsn)
    time.sleep(0.5)
    run_lazypage("device", "revoke", f"device{created_lsn}", check=True)
    time.sleep(3)
    start_seconds = read_cpu_seconds(pid)
    time.sleep(10)
    cpu_seconds = read_cpu_seconds(pid) - start_seconds
    name = f"{label}, created_lsn {created_lsn}: CPU seconds of the node in 10 s"
    check_result(name, cpu_seconds < 2, f"{cpu_seconds:.1f}")
    response.close()
exit_with_status()
