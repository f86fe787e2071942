"""Input: forks on another shard than their names' are deleted, and all nodes are lost at once. After the
rebuild, each fork is listed as deleted, and a new volume takes its name.
Expected: it refuses the fork's token. In the control, every shard has a checkpoint after the deletion.
"""

from support import (
    check_result,
    create_token,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
)
from support.deployment import Deployment

deployment = Deployment(shard_count=2)
assert deployment.start_machines("--bootstrap", timeout=90)
volumes = [f"jobs{index}" for index in range(6)]  # Each shard has one of them.
for volume in volumes:
    get_json("volume", "create", volume)
forks = {group: [f"{group}{index}" for index in range(6)] for group in ("control", "trial")}
tokens = {}
for fork in forks["control"] + forks["trial"]:
    get_json("volume", "fork", volumes[0], fork)
    tokens[fork] = create_token(fork, "read")
for fork in forks["control"]:
    get_json("volume", "delete", fork)
for volume in volumes:
    get_json("gc", volume)
for fork in forks["trial"]:
    get_json("volume", "delete", fork)

deployment.kill_machines()
deployment.move_node_directories()
deployment.start_machines("--bootstrap", timeout=0)
get_json("cluster", "rebuild", "--old-cluster-is-stopped", "--timeout=120s")
for entry in get_json("volume", "list", "--deleted")["volumes"]:
    name = entry["name"]
    get_json("volume", "create", name)
    environment = {"LAZYPAGE_TOKEN": tokens[name]}
    result = run_lazypage("sql", name, "--remote", "SELECT 1", environment=environment)
    is_refused = "PermissionDenied" in result.stderr
    assert is_refused or name not in forks["control"], describe_exit(result)
    check_result(f"{name} refuses the fork's token", is_refused, describe_exit(result))
exit_with_status()
