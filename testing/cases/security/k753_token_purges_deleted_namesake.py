"""Input: customer a's volume `staging` is deleted, and can still be undeleted. The name is created again for
customer b, whose administrator gets an `admin` token for it. That administrator purges `staging`, and repeats
the command. In the control, b's volume has another name.
Expected (A2, K584): the token is for b's volume, so a's volume can still be undeleted.
Fault: a deleted volume refuses the tokens of its successor only once it is undeleted. The second purge destroys it.
"""

from support import (
    Cluster,
    check_result,
    create_token,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
)

cluster = Cluster("--shards", 1)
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
exit_with_status()
