"""Input: the directory of a stopped local cluster is renamed, and then copied, as a restore of whole
machines does.
Expected: (O2, O27) the cluster starts and collects garbage without `cluster activate`, since its
stores have moved with it. This bounds the fix of K1.
"""

import shutil

from support import Cluster, check_result, describe_exit, exit_with_status, run_lazypage

cluster = Cluster("--shards", 2)
volume = cluster.create_volume("CREATE TABLE job AS SELECT 'first' AS name")
for name, restore_directory in (("renamed", shutil.move), *[("copied", shutil.copytree)] * 2):
    cluster.run_command("down")
    restore_directory(cluster.data_directory.rename(cluster.create_path()), cluster.data_directory)
    cluster.run_command("up", "--detach")
    result = run_lazypage("gc", volume)
    rows = cluster.read_committed_rows(volume, "SELECT name FROM job")
    check_result(name, result.returncode == 0 and rows == [("first",)], describe_exit(result))
exit_with_status()
