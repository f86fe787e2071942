"""Input: device `stolen` is revoked, and the cluster is later rebuilt from its stores. Device `control` is
revoked after the rebuild. Machine 3 then dies, and after its demotion the other two are restarted.
Expected: the tokens of both devices are refused at all times (A9, O13).
bb9feb3: the rebuild leaves the revocation only in object storage, and a restarted node serves requests
before it has listed the revocations. With one store down the listing fails for `dead_timeout` (45 s), during
which `stolen` reads and commits. `control` is in the topology, and is refused.
"""

import time

from support import check_result, exit_with_status, get_json, wait_until
from support.deployment import Deployment

deployment = Deployment()


def run_as_device(device, sql):
    environment = {"LAZYPAGE_TOKEN": tokens[device]}
    return deployment.run_sql("jobs", sql, "--timeout=5s", environment=environment)


def check_refusal(label, device):
    statements = ("SELECT * FROM job", f"INSERT INTO job VALUES ('{device}') RETURNING *")
    results = [run_as_device(device, sql) for sql in statements]
    check_result(label, all(isinstance(result, str) for result in results), results)


assert deployment.start_machines("--bootstrap")
get_json("volume", "create", "jobs")
assert deployment.run_sql("jobs", "CREATE TABLE job(name); INSERT INTO job VALUES ('pump')") == []
tokens = {
    device: get_json("token", "create", "--volume=jobs", "--access=write", "--device", device)[
        "token"
    ]
    for device in ("stolen", "control")
}
get_json("device", "revoke", "stolen")
get_json("gc", "jobs")  # Stores a checkpoint.

deployment.stop_machines()
deployment.move_node_directories()
for machine_id in deployment.base_ports:
    deployment.start_machine(machine_id, "--bootstrap")
get_json("cluster", "rebuild", "--old-cluster-is-stopped")
assert deployment.wait_until_ready()
time.sleep(4)  # Every node reads the new owner record.
get_json("device", "revoke", "control")
check_refusal("control: `stolen` is refused after the rebuild", "stolen")

deployment.kill_machines(3)
time.sleep(8)  # Longer than demotion_timeout.
deployment.stop_machines()
for machine_id in (1, 2):
    deployment.start_machine(machine_id)
assert wait_until(lambda: deployment.run_sql("jobs", "SELECT 1", "--timeout=5s") == [[1]], 70)
time.sleep(3)
check_refusal("control: a device revoked after the rebuild is refused after the restart", "control")
check_refusal("`stolen` is refused after the restart", "stolen")
exit_with_status()
