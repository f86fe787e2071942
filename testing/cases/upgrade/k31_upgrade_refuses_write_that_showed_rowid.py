"""Input: offline under release 0.1.0, an INSERT returns its provisional rowid, after one into the
same table whose rowid nothing has shown. Servers and device are upgraded, and the device syncs.
No other device writes.
Expected: (F4, K31) the write commits.
Fault: the upgrade refuses it.
"""

import lazypage
from support import check_result, exit_with_status, upload_outbox
from support.deployment import Deployment, get_release_directory, run_release_program

DEVICE_PROGRAM = """
import sys
import lazypage

volume, directory, suffix = sys.argv[1:]
client = lazypage.Client()
client.create_volume(volume)
with client.open_replica(volume, directory) as device:
    device.sync()
    device.execute("CREATE TABLE tag(id INTEGER PRIMARY KEY, name)")
    device.query("PRAGMA integrity_check")
    device.set_offline(True)
    device.execute("INSERT INTO tag(name) VALUES ('unshown')", mode="checked")
    device.execute(f"INSERT INTO tag(name) VALUES ('a') {suffix}", mode="checked")
"""
SQL_SUFFIXES = {"control": "", "returned_rowid": "RETURNING id"}

deployment = Deployment(executable=get_release_directory() / "lazypage")
assert deployment.start_machines("--bootstrap")
for volume, suffix in SQL_SUFFIXES.items():
    run_release_program(DEVICE_PROGRAM, volume, deployment.directory / volume, suffix)
deployment.upgrade_servers()
for volume in SQL_SUFFIXES:
    with lazypage.Client().open_replica(volume, deployment.directory / volume) as replica:
        refusals = upload_outbox(replica)
    rows = deployment.run_sql(volume, "SELECT name FROM tag")
    check_result(volume, rows == [["unshown"], ["a"]], (rows, refusals))
exit_with_status()
