"""Input: under release 0.1.0, an offline application reads `max(id) + 1` as the next job's number,
inserts that job without an id, and queues an UPDATE of that number. In one variant, another device
inserts a job first. Servers and device are upgraded, and the device syncs. Nothing is forced.
Expected: as under 0.1.0, the UPDATE changes the device's own row, or is refused (F4, P7.2, P9.1).
bb9feb3: the conversion drops `rowid_guards`, and cancels only writes that name a rowid which a read
showed. The `checked` UPDATE matches no row and vanishes without a report. The `script` UPDATE
overwrites the other device's row.
Requires: CASE_RELEASE_DIRECTORY with release 0.1.0.
"""

import lazypage
from support import check_result, exit_with_status, upload_outbox
from support.deployment import Deployment, get_release_directory, run_release_program

DEVICE_PROGRAM = """
import sys
import lazypage

volume, directory = sys.argv[1:]
mode = volume.removeprefix("control_")
client = lazypage.Client()
client.create_volume(volume)
office = client.open_replica(volume, directory + "-office")
office.sync()
office.execute('''
    CREATE TABLE job(id INTEGER PRIMARY KEY, owner, status);
    INSERT INTO job VALUES (1, 'nobody', 'open')''')
with client.open_replica(volume, directory) as device:
    device.sync()
    (job_id,) = device.query("SELECT max(id) + 1 FROM job").rows[0]
    device.set_offline(True)
    device.execute("INSERT INTO job(owner, status) VALUES ('device', 'open')", mode=mode)
    device.execute("UPDATE job SET status = 'done' WHERE id = ?", (job_id,), mode=mode)
    if mode == "script":
        office.execute("INSERT INTO job(owner, status) VALUES ('office', 'open')")
    if volume.startswith("control"):
        device.set_offline(False)
        device.sync()
"""
CHECK_NAMES = {
    "control_checked": "control: checked, synced before the upgrade",
    "control_script": "control: script, synced before the upgrade",
    "checked": "checked",
    "script": "script",
}

deployment = Deployment(executable=get_release_directory() / "lazypage")
assert deployment.start_machines("--bootstrap")
for volume in CHECK_NAMES:
    run_release_program(DEVICE_PROGRAM, volume, deployment.directory / volume)
deployment.upgrade_servers()

for volume, name in CHECK_NAMES.items():
    with lazypage.Client().open_replica(volume, deployment.directory / volume) as replica:
        refusals = upload_outbox(replica)
    owners = deployment.run_sql(volume, "SELECT owner FROM job WHERE status = 'done'")
    check_result(
        f"{name}: the UPDATE changes its own row, or is refused",
        owners == ([] if refusals else [["device"]]),
        f"done: {owners}, refusals {refusals}",
    )
exit_with_status()
