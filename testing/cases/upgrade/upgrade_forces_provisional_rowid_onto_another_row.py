"""Input: offline under release 0.1.0, a device inserts a job, reads its provisional rowid, updates the job by
that rowid, and then deletes it by that rowid. Another device commits a job that gets the same rowid. After
the upgrade none of the three writes applies, and the application calls `force_write` on each.
Expected: a write that contains a provisional rowid cannot be forced, since another row may have that rowid
(F4, CHANGELOG.md). The other device's job is kept.
bb9feb3: only the first write after the insert is protected, because the conversion ignores that 0.1.0 stored
requirements transitively. The DELETE is forced, and removes the other device's job.
Requires: CASE_RELEASE_DIRECTORY with release 0.1.0.
"""

import lazypage
from support import capture_error, check_result, exit_with_status
from support.deployment import Deployment, get_release_directory, run_release_program

DEVICE_PROGRAM = """
import sys
import lazypage

volume, directory = sys.argv[1:]
client = lazypage.Client()
client.create_volume(volume)
device, office = (client.open_replica(volume, directory + suffix) for suffix in ("", "-office"))
device.sync()
device.execute("CREATE TABLE job(id INTEGER PRIMARY KEY, name); INSERT INTO job VALUES (500, 'pump')")
device.sync()  # Otherwise a late reply can move a replica of 0.1.0 while it is offline.
device.query("SELECT * FROM job")
device.set_offline(True)
device.execute("INSERT INTO job(name) VALUES ('mine')")
[(rowid,)] = device.query("SELECT id FROM job WHERE name = 'mine'").rows
if volume != "control":
    device.execute("UPDATE job SET name = 'mine, edited' WHERE id = ?", (rowid,))
device.execute("DELETE FROM job WHERE id = ?", (rowid,))
device.close()
office.sync()
office.execute("INSERT INTO job(name) VALUES ('theirs')")
"""
VOLUMES = ("control", "second_edit")

deployment = Deployment(executable=get_release_directory() / "lazypage")
assert deployment.start_machines("--bootstrap")
for volume in VOLUMES:
    run_release_program(DEVICE_PROGRAM, volume, deployment.directory / volume)
deployment.upgrade_servers()

for volume in VOLUMES:
    with lazypage.Client().open_replica(volume, deployment.directory / volume) as replica:
        forced_statements = [
            write.statements
            for write in replica.sync().conflicts
            if capture_error(replica.force_write, write.transaction_id)[1] is None
        ]
        replica.sync()
    rows = deployment.run_sql(volume, "SELECT * FROM job")
    actual = f"{rows}, forced {forced_statements}"
    check_result(f"{volume}: the other device's job is kept", [501, "theirs"] in rows, actual)
exit_with_status()
