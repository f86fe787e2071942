"""Input: a volume is deleted, and its name is used again. The operator purges the new volume, and repeats that command.
Expected: the earlier volume can still be undeleted. In the control, both calls have `--id`.
Fault: without `--id`, the repetition purges the last deleted volume with the name.
"""

from support import Cluster, check_result, describe_exit, exit_with_status, get_json, run_lazypage

cluster = Cluster("--shards", 1)
for label, has_id in (("control: with --id", True), ("without --id", False)):
    volume = cluster.create_volume("CREATE TABLE job(name)")
    get_json("volume", "delete", volume)
    volume_id = get_json("volume", "create", volume)["volume_id"]
    arguments = ("volume", "delete", volume, "--purge", *(("--id", volume_id) if has_id else ()))
    get_json(*arguments)
    run_lazypage(*arguments)
    result = run_lazypage("volume", "undelete", volume)
    check_result(
        f"{label}: the earlier volume remains", not result.returncode, describe_exit(result)
    )
exit_with_status()
