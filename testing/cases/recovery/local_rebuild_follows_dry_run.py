"""Input: a local cluster loses its nodes. `cluster rebuild --data-dir` runs with --dry-run, again
after `cluster down`, without --dry-run, and once more.
Expected: (O14) each succeeds.
Fault: the first leaves the nodes running, or with data, which the next refuses.
"""

import shutil

from support import Cluster, check_result, describe_exit, exit_with_status, get_json, run_lazypage

cluster = Cluster("--shards", 1)
volume = cluster.create_volume("CREATE TABLE job(name)")
get_json("gc", volume)
cluster.run_command("down")
for path in list(cluster.data_directory.glob("**/node[0-9]/**/log")):
    shutil.rmtree(path.parent)


def check_rebuild(name: str, *flags: str) -> None:
    result = run_lazypage(
        "cluster",
        "rebuild",
        "--old-cluster-is-stopped",
        "--data-dir",
        cluster.data_directory,
        *flags,
    )
    check_result(name, result.returncode == 0 and volume in result.stdout, describe_exit(result))


check_rebuild("control: a dry run", "--dry-run")
cluster.run_command("down")
check_rebuild("a dry run after `down`", "--dry-run")
check_rebuild("a rebuild")
check_rebuild("a repetition")
cluster.run_command("down")
result = run_lazypage(
    "cluster", "rebuild", "--old-cluster-is-stopped", "--data-dir", cluster.data_directory
)
check_result("the rebuilt nodes are protected", "has data" in result.stderr, describe_exit(result))
exit_with_status()
