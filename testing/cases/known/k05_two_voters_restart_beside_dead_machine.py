"""The cost of K5's fix.
Input: three machines with stores. Machine 3 is dead and demoted. Then machine 1 restarts; both restart;
and node1 restarts on an empty directory.
Expected: (P5.2, O10) the first needs no operator. `cluster recover` completes the other two.
"""

import shutil
import time

from support import check_result, describe_exit, exit_with_status
from support_known import ServeCluster

cluster = ServeCluster().bootstrap_with_jobs()
assert cluster.run_client("gc", "jobs", timeout=30).returncode == 0
cluster.kill_nodes(3)
RECOVER_ARGUMENTS = ("cluster", "recover", "--lost-node", "node3")
assert cluster.run_client(*RECOVER_ARGUMENTS, timeout=60).returncode == 0
time.sleep(10)  # The declaration expires.
expected_names = ["first"]
for name, node_ids in (("one voter", [1]), ("both voters", [1, 2]), ("an empty disk", [1])):
    cluster.kill_nodes(*node_ids)
    if name == "an empty disk":
        shutil.rmtree(cluster.get_disk(1))
    cluster.start_nodes(*node_ids)
    if name != "one voter":
        result = cluster.run_client(*RECOVER_ARGUMENTS, timeout=60)
        check_result(f"{name}: recover", result.returncode == 0, describe_exit(result))
    cluster.insert_job(name, timeout=30)
    expected_names.append(name)
    names = cluster.read_job_names(timeout=30)
    check_result(name, names == expected_names, names)
exit_with_status()
