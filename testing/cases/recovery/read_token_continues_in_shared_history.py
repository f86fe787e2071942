"""Input: read tokens are made before and after a restore point, over HTTP and on a replica. The backup
is restored, and the volume is forked.
Expected: a token whose commit the volume has still protects an edit, and lets it commit. So does a
token of the parent in its fork. A token from a lost commit conflicts in each write mode, and its
conflict can be resolved. A token of the earlier commit, which has no volume id, is dated by its time.
"""

import json
import subprocess

from support import Cluster, capture_error, check_result, exit_with_status, get_json, upload_outbox
from support.backup import run_backup, run_restore
from support.deployment import get_release_directory
from support.http_api import HttpClient

EARLIER_EXECUTABLE = get_release_directory().with_name("earlier-commit") / "lazypage"
INSERT_SQL = "INSERT INTO job VALUES ((SELECT max(id) + 1 FROM job), 'open', NULL)"


def read_tokens(job_id: int) -> dict[str, str]:
    sql = f"SELECT id, status FROM job WHERE id = {job_id}"
    arguments = ("sql", volume, sql, "--replica")
    command = [EARLIER_EXECUTABLE, "--json", *arguments, cluster.create_path()]
    earlier_output = subprocess.run(command, capture_output=True, check=True).stdout
    return {
        "HTTP": HttpClient().post_script(volume, "query", sql).body["read_token"],
        "replica": get_json(*arguments, cluster.create_path())["read_token"],
        "earlier commit": json.loads(earlier_output)["read_token"],
    }


def check_edits(name: str, target: str, tokens: dict[str, str], expected: str | None) -> None:
    for source, token in tokens.items():
        # Pages do not say when a token without a volume id was made.
        is_undated = source == "earlier commit" and expected
        for mode in ("checked", "script", *(() if is_undated else ("strict",))):
            with cluster.client.open_replica(target, cluster.create_path()) as replica:
                replica.sync()
                sql = "UPDATE job SET note = random() WHERE id = 1"
                _, error = capture_error(replica.execute, sql, based_on=token, mode=mode)
            kind = error and error.kind
            check_result(f"{name}, {source}, {mode}", kind == expected, error)


cluster = Cluster("--shards", 1)
volume = cluster.create_volume(
    "CREATE TABLE job(id INTEGER PRIMARY KEY, status, note); INSERT INTO job VALUES (1, 'open', NULL)"
)
backup_directory, shared_tokens = cluster.create_path(), read_tokens(1)
assert run_backup(backup_directory).returncode == 0
cluster.client.execute_remote(volume, INSERT_SQL)
lost_tokens = read_tokens(2)
cluster.run_command("down")

cluster = Cluster("--shards", 1)
assert run_restore(backup_directory).returncode == 0
cluster.client.execute_remote(volume, INSERT_SQL)
new_tokens = read_tokens(2)
cluster.client.fork_volume(volume, "copy")
check_edits("before the point", volume, shared_tokens, None)
check_edits("after the restore", volume, new_tokens, None)
check_edits("a lost commit", volume, lost_tokens, "Conflict")
check_edits("the parent's, in a fork", "copy", new_tokens, None)
check_edits("a lost commit, in a fork", "copy", {"HTTP": lost_tokens["HTTP"]}, "Conflict")

with cluster.client.open_replica(volume, cluster.create_path()) as replica:
    replica.sync_and_query("SELECT * FROM job")
    sql = "UPDATE job SET note = 'mine' WHERE id = 2"
    replica.set_offline(True)
    replica.execute(sql, based_on=lost_tokens["replica"])
    upload_outbox(replica)
    (conflict,) = replica.list_conflicts()
    is_listed = any(row.is_replaced for row in conflict.rows)
    check_result("the conflict lists the row as replaced", is_listed, conflict.rows)
    replica.resolve_conflict(conflict, "mine")
    upload_outbox(replica)
    rows = cluster.client.query_remote(volume, "SELECT note FROM job WHERE id = 2").rows
    check_result("its resolution commits", rows == [("mine",)], (rows, replica.list_conflicts()))
exit_with_status()
