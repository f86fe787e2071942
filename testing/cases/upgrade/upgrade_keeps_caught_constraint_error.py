"""Input: offline under release 0.1.0, a transaction catches a UNIQUE error and inserts another row.
Servers and device are upgraded, and the device syncs.
Expected: the transaction commits (F4).
bb9feb3: it is refused with the error that it had caught.
Requires: CASE_RELEASE_DIRECTORY with release 0.1.0.
"""

import lazypage
from support import check_result, exit_with_status, upload_outbox
from support.deployment import Deployment, get_release_directory, run_release_program

DEVICE_PROGRAM = """
import contextlib, sys
import lazypage

volume, directory = sys.argv[1:]
client = lazypage.Client()
client.create_volume(volume)
with client.open_replica(volume, directory) as device:
    device.sync()
    device.execute("CREATE TABLE tag(name UNIQUE); INSERT INTO tag VALUES ('a')")
    device.query("PRAGMA integrity_check")
    device.set_offline(True)
    with lazypage.Connection(device) as connection:
        if volume != "control":
            with contextlib.suppress(lazypage.IntegrityError):
                connection.execute("INSERT INTO tag VALUES ('a')")
        connection.execute("INSERT INTO tag VALUES ('b')")
"""
VOLUMES = ("control", "caught_error")

deployment = Deployment(executable=get_release_directory() / "lazypage")
assert deployment.start_machines("--bootstrap")
for volume in VOLUMES:
    run_release_program(DEVICE_PROGRAM, volume, deployment.directory / volume)
deployment.upgrade_servers()

for volume in VOLUMES:
    with lazypage.Client().open_replica(volume, deployment.directory / volume) as replica:
        refusals = upload_outbox(replica)
    rows = deployment.run_sql(volume, "SELECT name FROM tag ORDER BY name")
    check_result(f"{volume}: the write commits", rows == [["a"], ["b"]], (rows, refusals))
exit_with_status()
