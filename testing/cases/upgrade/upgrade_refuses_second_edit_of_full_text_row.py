"""Input: under release 0.1.0, an offline device edits one committed FTS5 row twice, by its rowid.
It inserts nothing, and nobody else writes. Servers and device are upgraded, and the device syncs.
Expected: both edits commit, as at bb9feb3 (F3, F4).
973fb6c: the second is refused for "a provisional rowid that was shown", and cannot be forced.
Requires: CASE_RELEASE_DIRECTORY with release 0.1.0.
"""

import lazypage
from support import capture_error, check_result, exit_with_status, upload_outbox
from support.deployment import Deployment, get_release_directory, run_release_program

DEVICE_PROGRAM = """
import sys
import lazypage

volume, directory, definition = sys.argv[1:]
client = lazypage.Client()
client.create_volume(volume)
with client.open_replica(volume, directory) as device:
    device.sync()
    device.execute(f"{definition}; INSERT INTO note(body) VALUES ('old'), ('other')")
    device.query("PRAGMA integrity_check")
    device.set_offline(True)
    for body in ("first", "second"):
        device.execute("UPDATE note SET body = ? WHERE rowid = 1", (body,))
"""
DEFINITIONS = {
    "control": "CREATE TABLE note(body)",
    "fts5": "CREATE VIRTUAL TABLE note USING fts5(body)",
}

deployment = Deployment(executable=get_release_directory() / "lazypage")
assert deployment.start_machines("--bootstrap")
for volume, definition in DEFINITIONS.items():
    run_release_program(DEVICE_PROGRAM, volume, deployment.directory / volume, definition)
deployment.upgrade_servers()

for volume in DEFINITIONS:
    with lazypage.Client().open_replica(volume, deployment.directory / volume) as replica:
        refusals = upload_outbox(replica)
        force_errors = [
            capture_error(replica.force_write, write.transaction_id)[1]
            for write in replica.list_outbox()
        ]
    rows = deployment.run_sql(volume, "SELECT body FROM note WHERE rowid = 1")
    check_result(
        f"{volume}: both edits commit",
        rows == [["second"]] and not refusals,
        f"{rows}, refusals {refusals}, force {force_errors}",
    )
exit_with_status()
