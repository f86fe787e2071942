"""Input: offline under release 0.1.0, a device queues a `checked` UPDATE, and another device changes that value. The volume is
exported, deleted and imported. The first device syncs, and retries its `unknown` write offline. It syncs again after the
upgrade, or (control) before it.
Expected: the retry keeps its expectations and is refused (P8.1, W23, F4).
bb9feb3: the conversion records it again on the new volume's snapshot, and it overwrites the other device's value.
Requires: CASE_RELEASE_DIRECTORY with release 0.1.0.
"""

import lazypage
from support import check_result, exit_with_status
from support.deployment import Deployment, get_release_directory, run_release_program

DEVICE_PROGRAM = """
import contextlib, subprocess, sys
import lazypage

volume, directory, executable = sys.argv[1:]
client = lazypage.Client()
client.create_volume(volume)
device, office = (client.open_replica(volume, directory + suffix) for suffix in ("", "-office"))
device.sync()
device.execute("CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 'open')")
device.sync()
device.query("SELECT * FROM job")  # The UPDATE gets expectations only if its pages are resident.
device.set_offline(True)
write = device.execute("UPDATE job SET status = 'mine'")
office.sync()
office.execute("UPDATE job SET status = 'theirs'")
client.export_file(volume, directory + ".db")
subprocess.run([executable, "volume", "delete", volume], check=True)
client.import_file(directory + ".db", volume)
device.set_offline(False)
with contextlib.suppress(lazypage.ResetError):
    device.sync()
device.sync()
device.set_offline(True)
device.retry_write(write.transaction_id)
if volume == "control":
    device.set_offline(False)
    device.sync()
device.close()
"""
VOLUMES = ("control", "retried_across_upgrade")

deployment = Deployment(executable=get_release_directory() / "lazypage")
assert deployment.start_machines("--bootstrap"), "the cluster did not start"
for volume in VOLUMES:
    run_release_program(
        DEVICE_PROGRAM, volume, deployment.directory / volume, deployment.executable
    )
deployment.upgrade_servers()
for volume in VOLUMES:
    with lazypage.Client().open_replica(volume, deployment.directory / volume) as replica:
        states = [write.state for write in replica.sync().conflicts]
    rows = deployment.run_sql(volume, "SELECT status FROM job")
    check_result(volume, rows == [["theirs"]], f"rows {rows}, outbox {states}")
exit_with_status()
