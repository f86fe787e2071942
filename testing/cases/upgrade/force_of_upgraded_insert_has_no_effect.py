"""Input: offline under release 0.1.0, an INSERT returns its rowid, and an UPDATE names it. Another
device takes that rowid. After the upgrade the INSERT is refused, and the application forces it.
Expected: the INSERT commits with another rowid, as in release 0.2.0. The other row is unchanged.
Fault: `force_write` returns normally, and the INSERT stays refused.
"""

import lazypage
from support import check_result, exit_with_status, upload_outbox
from support.deployment import Deployment, get_release_directory, run_release_program

DEVICE_PROGRAM = """
import sys
import lazypage

volume, directory, mode = sys.argv[1:]
client = lazypage.Client()
client.create_volume(volume)
with client.open_replica(volume, directory) as device:
    device.sync()
    device.execute("CREATE TABLE job(id INTEGER PRIMARY KEY, name, status DEFAULT 'open')")
    device.query("PRAGMA integrity_check")
    device.set_offline(True)
    device.execute("INSERT INTO job(name) VALUES ('a') RETURNING id", mode="checked")
    if mode:
        device.execute("UPDATE job SET status = 'done' WHERE id = 1", mode=mode)
"""
UPDATE_MODES = {"control": "", "checked_update": "checked", "script_update": "script"}

deployment = Deployment(executable=get_release_directory() / "lazypage")
assert deployment.start_machines("--bootstrap")
for volume, mode in UPDATE_MODES.items():
    run_release_program(DEVICE_PROGRAM, volume, deployment.directory / volume, mode)
deployment.upgrade_servers()
for volume in UPDATE_MODES:
    deployment.run_sql(volume, "INSERT INTO job(id, name) VALUES (1, 'other')")
    with lazypage.Client().open_replica(volume, deployment.directory / volume) as replica:
        replica.force_write(replica.sync().conflicts[0].transaction_id)
        refusals = upload_outbox(replica)
    rows = deployment.run_sql(volume, "SELECT name, status FROM job ORDER BY id")
    check_result(volume, rows == [["other", "open"], ["a", "open"]], (rows, refusals))
exit_with_status()
