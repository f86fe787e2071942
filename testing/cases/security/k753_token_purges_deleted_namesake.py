"""Input: customer a's volume `staging` is deleted, and can still be undeleted. The name is created again for
customer b, whose administrator gets an `admin` token for it. That administrator purges `staging`, and repeats
the command. In the control, b's volume has another name. Further scenarios have forks of each shard.
Expected (A2, K584): the token is for b's volume, so a's volume can still be undeleted.
Fault: a deleted volume refuses the tokens of its successor only once it is undeleted. The second purge destroys it.
"""

import itertools

from support import (
    Cluster,
    check_result,
    create_token,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
)

cluster = Cluster("--shards", 3)
for label, old_name, new_name in [
    ("control: another name", "trial-1", "trial-2"),
    ("the same name", "staging", "staging"),
]:
    get_json("volume", "create", old_name)
    cluster.client.execute_remote(old_name, "CREATE TABLE invoice AS SELECT 'a' AS customer")
    get_json("volume", "delete", old_name)
    get_json("volume", "create", new_name)
    environment = {"LAZYPAGE_TOKEN": create_token(new_name, "admin")}
    for name in (new_name, old_name):
        run_lazypage("volume", "delete", name, "--purge", environment=environment)
    result = run_lazypage("volume", "undelete", old_name)
    check_result(label, result.returncode == 0, describe_exit(result))

parents = [f"parent-{index}" for index in range(3)]
for parent in parents:
    get_json("volume", "create", parent)
commands = [("create",), *(("fork", parent) for parent in parents)]
for index, (first, second) in enumerate(itertools.product(commands, [*commands, None])):
    name = f"tenant-{index}"
    get_json("volume", *first, name)
    first_id = get_json("volume", "info", name)["volume_id"]
    get_json("volume", "delete", name)
    if second:
        get_json("volume", *second, name)
    environment = {"LAZYPAGE_TOKEN": create_token(name, "admin")}
    undelete = ("volume", "undelete", name, "--id", first_id)
    results = [run_lazypage(*undelete, environment=environment)]
    if second:
        run_lazypage("volume", "delete", name, "--purge", environment=environment, check=True)
        results.append(run_lazypage(*undelete, environment=environment))
    is_correct = all(
        "PermissionDenied" in it.stderr if second else it.returncode == 0 for it in results
    )
    check_result(f"{first}, then {second}", is_correct, [describe_exit(it) for it in results])
exit_with_status()
