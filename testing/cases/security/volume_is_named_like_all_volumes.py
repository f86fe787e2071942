"""Input: a backend creates, imports and forks a volume named `*`, as it would for a customer with that name.
Expected: each is refused, since a token for that name opens all volumes. In the control, the name only contains `*`.
Fault: the volume is created.
"""

from support import Cluster, check_result, describe_exit, exit_with_status, get_json, run_lazypage

cluster = Cluster("--shards", 1)
parent, path = cluster.create_volume("CREATE TABLE job(name)"), cluster.create_path()
get_json("export", parent, path)
for label, name in (("control: a name with an asterisk", "*s"), ("an asterisk", "*")):
    for arguments in (("volume", "create"), ("volume", "fork", parent), ("import", path)):
        result = run_lazypage(*arguments, name)
        is_expected = "InvalidArgument" in result.stderr if name == "*" else not result.returncode
        check_result(f"{label}, {arguments[:2]}", is_expected, describe_exit(result))
        run_lazypage("volume", "delete", name, "--purge")
exit_with_status()
