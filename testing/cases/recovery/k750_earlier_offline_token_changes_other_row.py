"""Input: a device of release 0.4.0 has synced job 2, whose commit a backup restore then loses. Another job
gets rowid 2. The device, which has not synced since, reads job 2 into a form. It then syncs and saves with
the form's read token. In the control, it has read the form before the restore. So it has for a `strict` save (K701).
Expected (P8.2, K582): a conflict, because the rowid belongs to another row.
Fault: a token without a volume id is dated by its query. A replica also answers queries from a lost
history after the restore, so the server takes the token for one of the new history.
"""

import json
import subprocess

from support import Cluster, check_result, exit_with_status
from support.backup import run_backup, run_restore
from support.deployment import get_release_directory

EARLIER_EXECUTABLE = get_release_directory().with_name("earlier-commit") / "lazypage"
SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, customer TEXT, status TEXT);
    INSERT INTO job VALUES (1, 'first', 'done');"""
INSERT_SQL = "INSERT INTO job VALUES ((SELECT max(id) + 1 FROM job), ?, 'scheduled')"
READ_SQL = "SELECT id, status FROM job WHERE id = 2"
EDIT_SQL = "UPDATE job SET status = 'cancelled' WHERE id = 2"


def run_device(volume: str, sql: str, *flags: str) -> subprocess.CompletedProcess[str]:
    command = [EARLIER_EXECUTABLE, "--json", "sql", volume, sql, "--replica", root / volume, *flags]
    return subprocess.run(command, capture_output=True, text=True)


def read_form(volume: str) -> str:
    output = json.loads(run_device(volume, READ_SQL, "--offline").stdout)
    assert output["rows"] == [[2, "scheduled"]], output
    return output["read_token"]


primary = Cluster("--shards", 1)
root, backup_directory = primary.create_path(), primary.create_path()
control_volume, volume, strict_volume = (primary.create_volume(SETUP_SQL) for _ in range(3))
assert run_backup(backup_directory).returncode == 0
for name in (control_volume, volume, strict_volume):
    primary.client.execute_remote(name, INSERT_SQL, ("lost customer",))
    assert run_device(name, READ_SQL).returncode == 0
control_token, strict_token = read_form(control_volume), read_form(strict_volume)
primary.run_command("down")

standby = Cluster("--shards", 1)
assert run_restore(backup_directory).returncode == 0
for label, name, token, mode in (
    ("control: read before the restore", control_volume, control_token, "checked"),
    ("read offline after the restore", volume, read_form(volume), "checked"),
    ("a strict save", strict_volume, strict_token, "strict"),
):
    standby.client.execute_remote(name, INSERT_SQL, ("other customer",))
    run_device(name, READ_SQL)  # It may report `VolumeRecreated`.
    assert run_device(name, READ_SQL).returncode == 0
    result = run_device(name, EDIT_SQL, f"--mode={mode}", "--based-on", token)
    rows = standby.client.query_remote(name, "SELECT * FROM job WHERE id = 2").rows
    assert result.returncode != 2, result.stderr
    check_result(label, rows == [(2, "other customer", "scheduled")], (result.returncode, rows))
exit_with_status()
