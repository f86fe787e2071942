"""Input: machine 3 is stopped, gets another `base_port` in cluster.toml, and starts with its own disk. The
other nodes keep running.
Expected: the new addresses are recorded (O8), so the node votes again and becomes ready. If the other nodes
must be restarted for that, docs/internals/replication.md must say so, and `cluster status` must show the cause (O7).
bb9feb3: each node prefers the address in the file that it started with to the recorded one. Node 3 stays
unready, and `cluster status` shows it as live, without lag and without a fault.
"""

import time

from support import check_result, exit_with_status, reserve_ports, start_s3_mock
from support.deployment import Deployment

deployment = Deployment(s3_mock=start_s3_mock())
assert deployment.start_machines("--bootstrap")
base_ports = {"control, same address": deployment.base_ports[3], "new address": reserve_ports()}
for label, base_port in base_ports.items():
    deployment.stop_machines(3)
    time.sleep(7)  # Longer than demotion_timeout, so node 3 no longer counts as running.
    deployment.base_ports[3] = base_port
    deployment.initialize_cluster()
    deployment.start_machine(3)
    is_ready = deployment.wait_until_ready(3, timeout=40)
    status = " ".join(deployment.run_client("cluster", "status").stdout.split())
    check_result(f"{label}: node 3 becomes ready", is_ready, f"is_ready={is_ready}; {status}")
exit_with_status()
