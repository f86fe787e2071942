"""Input: an earlier release queues a `script` INSERT ... SELECT, and reads the key of a new row. An
UPDATE of that key is queued before the upgrade, or after it with a new read. Another device changes
the selected rows. The upgraded device syncs.
Expected: (F4, P7.4, W17) the UPDATE reaches the row that was shown, or is refused. It commits if
the selected rows are unchanged.
Fault: a converted entry has no `shown_rows`, so the UPDATE commits on another row.
"""

import os
import subprocess
import sys

import lazypage
from support import check_result, exit_with_status
from support.deployment import Deployment, get_release_directory

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, status);
    CREATE TABLE note(id INTEGER PRIMARY KEY, uuid UNIQUE, job_id, body);
    INSERT INTO job VALUES (1, 'held'), (2, 'open'), (3, 'open')"""
INSERT_SQL = """INSERT INTO note(uuid, job_id)
    SELECT hex(randomblob(16)), id FROM job WHERE status = 'open'"""
DEVICE_PROGRAM = f"""
import sys
import lazypage

directory, volume, key_column, *steps = sys.argv[1:]
client = lazypage.Client()
if "insert" in steps:
    client.create_volume(volume)
with client.open_replica(volume, f"{{directory}}/{{volume}}") as replica:
    if "insert" in steps:
        replica.sync()
        replica.execute({SETUP_SQL!r})
        replica.query("PRAGMA integrity_check")
    replica.set_offline(True)
    if "insert" in steps:
        replica.execute({INSERT_SQL!r}, mode="script")
    key = replica.query(f"SELECT {{key_column}} FROM note WHERE job_id = 2").rows[0]
    if "update" in steps:
        sql = f"UPDATE note SET body = 'edit' WHERE {{key_column}} = ?"
        replica.execute(sql, key, mode="script")
"""


def check_release(release: str) -> None:
    release_directory = get_release_directory().with_name(f"release-{release}")
    deployment = Deployment(executable=release_directory / "lazypage")
    assert deployment.start_machines("--bootstrap", timeout=90)

    def run_device(is_old: bool, *arguments: str) -> None:
        variables = {"PYTHONPATH": str(release_directory / "packages")} if is_old else {}
        command = [sys.executable, "-c", DEVICE_PROGRAM, str(deployment.directory), *arguments]
        subprocess.run(command, env=os.environ | variables, check=True, timeout=60)

    # Each has a volume name, the key column, and the steps before and after the upgrade.
    scenarios: list[tuple[str, str, list[str], list[str]]] = []
    for column in ("id", "uuid"):
        scenarios.append((f"control-{column}", column, [], ["insert", "update"]))
        scenarios.append((f"old-update-{column}", column, ["insert", "update"], []))
        if (release, column) != ("0.1.0", "id"):  # The conversion cancels that insert.
            scenarios.append((f"new-update-{column}", column, ["insert"], ["update"]))
            scenarios.append((f"unchanged-{column}", column, ["insert", "update"], []))
    for volume, column, old_steps, _ in scenarios:
        if old_steps:
            run_device(True, volume, column, *old_steps)
    deployment.upgrade_servers()
    for volume, column, _, new_steps in scenarios:
        if new_steps:
            run_device(False, volume, column, *new_steps)
        is_unchanged = volume.startswith("unchanged")
        if not is_unchanged:
            assert deployment.run_sql(volume, "UPDATE job SET status = 'open' WHERE id = 1") == []
        with lazypage.Client().open_replica(volume, deployment.directory / volume) as replica:
            states = [write.state for write in replica.sync().conflicts]
        job_ids = deployment.run_sql(volume, "SELECT job_id FROM note WHERE body = 'edit'")
        is_correct = job_ids == ([] if states and not is_unchanged else [[2]])
        check_result(f"{volume} of {release}", is_correct, f"edited {job_ids}, refused {states}")
    deployment.kill_machines()


check_release("0.2.0")
check_release("0.1.0")
exit_with_status()
