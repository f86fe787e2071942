"""K899: HTTPS connections leave a node the descriptors for its files and workers.

Input: a node may open 512 files, and gets 600 TCP connections. Then a device writes over QUIC.
Expected: the node stays below its limit, and the writes commit. It serves HTTPS again afterwards.
Fault: a node accepts connections until it has no descriptor left.
"""

import os
import resource
import socket
import tempfile
import time
from pathlib import Path

import lazypage
from support import EXECUTABLE, capture_error, check_result, exit_with_status
from support.deployment import Deployment
from support.http_api import HttpClient

DESCRIPTOR_LIMIT, CONNECTION_COUNT = 512, 600

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
launcher = Path(tempfile.mkdtemp()) / "lazypage"
launcher.write_text(f'#!/bin/sh\nulimit -n {DESCRIPTOR_LIMIT}\nexec "{EXECUTABLE}" "$@"\n')
launcher.chmod(0o755)
deployment = Deployment(executable=launcher)
deployment.start_machines("--bootstrap")
client = lazypage.Client()
client.create_volume("jobs")
client.execute_remote("jobs", "CREATE TABLE job(body)")

connections = []
for address in [HttpClient(node_index).address for node_index in range(3)]:
    for _ in range(CONNECTION_COUNT):
        connections.append(connection := socket.socket())
        connection.setblocking(False)
        connection.connect_ex(address)
        time.sleep(0.001)
counts = []
for _ in range(20):
    time.sleep(0.1)
    counts += [len(os.listdir(f"/proc/{it.pid}/fd")) for it in deployment.processes.values()]
assert max(counts) > DESCRIPTOR_LIMIT // 3, counts
check_result("descriptors remain", max(counts) < DESCRIPTOR_LIMIT - 32, max(counts))
sql = "INSERT INTO job VALUES (randomblob(1000000))"
errors = [capture_error(client.execute_remote, "jobs", sql)[1] for _ in range(5)]
check_result("the writes commit", not any(errors), errors)
for connection in connections:
    connection.close()
status = HttpClient().post_script("jobs", "query", "SELECT 1").status
check_result("HTTPS is served again", status == 200, status)
exit_with_status()
