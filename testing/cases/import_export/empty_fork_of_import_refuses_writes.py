"""Input: an imported volume is forked at LSN 0, which `volume fork` accepts. Each write mode then creates a table.
Expected: each write commits. The control forks a volume that was made by `volume create`.
Fault: the fork inherits the time of the import, so it expects outcome records only from LSN 1 on.
"""

from support import Cluster, check_result, describe_exit, exit_with_status, get_json, run_lazypage

cluster = Cluster("--shards", 1)
imported = cluster.create_volume("CREATE TABLE job(name)")
get_json("volume", "create", "created")
get_json("sql", "created", "CREATE TABLE job(name)", "--remote")
for parent, prefix in (("created", "control: "), (imported, "")):
    for mode in ("strict", "checked", "script", "remote"):
        fork = f"{parent}-{mode}"
        get_json("volume", "fork", parent, fork, "--snapshot", 0)
        flags = ("--mode", mode, "--replica", cluster.create_path())
        flags = ("--remote",) if mode == "remote" else flags
        result = run_lazypage("sql", fork, "CREATE TABLE note(text)", *flags)
        check_result(
            f"{prefix}a {mode} write commits", not result.returncode, describe_exit(result)
        )
exit_with_status()
