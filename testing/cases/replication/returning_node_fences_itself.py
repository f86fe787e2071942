"""Input: node3 is paused. Meanwhile node1 is restarted, and the operator revokes 1,040 devices. Then
node3 resumes. No copy of any disk exists.
Expected: "a returning node disturbs nobody" (O6), and every shard serves (O1, P5.2). The control
revokes 5 devices.
bb9feb3: the revocations push node1's start id out of the last 1,024 change ids. node3 takes node1's
marker for that of a copied cluster, and fences itself for good. It still takes back its
leaderships, so their volumes fail with "another cluster that has a copy of this cluster's disks
uses its object storage; stop this cluster" until node3 is restarted.
"""

import concurrent.futures
import signal
import time

from support import check_result, exit_with_status
from support.consensus import ServeCluster

for name, device_count in (("control", 5), ("trigger", 1040)):
    cluster = ServeCluster()
    cluster.bootstrap_machines()
    volumes = cluster.create_volumes(9)
    cluster.processes[3].send_signal(signal.SIGSTOP)
    time.sleep(9)  # Above `demotion_timeout`.
    cluster.stop_machines(1)
    cluster.start_machines(1)
    assert cluster.wait_until_ready(1), "node1 did not become ready"
    # Without the paused endpoint, no command waits for a hedge.
    client_text = cluster.client_path.read_text()
    cluster.client_path.write_text(
        client_text.replace(f', "127.0.0.1:{cluster.base_ports[3]}"', "")
    )
    with concurrent.futures.ThreadPoolExecutor(4) as executor:
        devices = [f"device{index}" for index in range(device_count)]
        results = executor.map(lambda it: cluster.run_client("device", "revoke", it), devices)
        assert all(result.returncode == 0 for result in results), "a revocation failed"
    cluster.client_path.write_text(client_text)
    cluster.processes[3].send_signal(signal.SIGCONT)
    time.sleep(12)  # node3 catches up, reads the markers and gets its leaderships back.
    failures = cluster.list_failed_commits(volumes, timeout=15)
    actual = f"{len(failures)} of {len(volumes)} {failures[:1]}"
    check_result(f"{name}: failed commits after node3 has resumed", not failures, actual)
    is_ready = cluster.wait_until_ready(3, timeout=5)
    check_result(f"{name}: readiness of node3", is_ready, cluster.get_readiness(3))
    cluster.kill_machines(*cluster.processes)
exit_with_status()
