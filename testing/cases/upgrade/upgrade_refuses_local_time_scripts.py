"""Input: a table has `DEFAULT (datetime('now', 'localtime'))`. Under release 0.1.0, a device pins a
query with 'localtime', and queues an INSERT in `checked` and in `script` mode. Servers and device
are upgraded. There is no other writer, and all processes have the same time zone.
Expected: the writes commit or can be forced (F4, W23), and the pin still works (F3, L2).
bb9feb3: the converted scripts have an empty time zone. Each write is refused with "the script has
no time zone offset", also after `force_write`.
Requires: CASE_RELEASE_DIRECTORY with release 0.1.0.
"""

import lazypage
from support import check_result, exit_with_status, upload_outbox
from support.deployment import Deployment, get_release_directory, run_release_program

DEVICE_PROGRAM = """
import sys
import lazypage

volume, directory, arguments = sys.argv[1:]
client = lazypage.Client()
client.create_volume(volume)
with client.open_replica(volume, directory) as replica:
    replica.sync()
    replica.execute(f"CREATE TABLE note(body, created_at DEFAULT (datetime({arguments})))")
    replica.execute("INSERT INTO note(body) VALUES ('online')", mode="script")
    replica.pin_query("today", f"SELECT * FROM note WHERE created_at >= date({arguments})")
    replica.sync()
    replica.set_offline(True)
    for mode in ("checked", "script"):
        replica.execute("INSERT INTO note(body) VALUES (?)", (mode,), mode=mode)
"""
DATE_ARGUMENTS = {"control": "'now'", "localtime": "'now', 'localtime'"}

deployment = Deployment(executable=get_release_directory() / "lazypage")
assert deployment.start_machines("--bootstrap")
for volume, arguments in DATE_ARGUMENTS.items():
    run_release_program(DEVICE_PROGRAM, volume, deployment.directory / volume, arguments)
deployment.upgrade_servers()

for volume in DATE_ARGUMENTS:
    with lazypage.Client().open_replica(volume, deployment.directory / volume) as replica:
        report = replica.sync()
        check_result(f"{volume}: the pin works", not report.failed_pins, report.failed_pins)
        for write in report.conflicts:
            replica.force_write(write.transaction_id)
        refusals = upload_outbox(replica)
    rows = deployment.run_sql(volume, "SELECT body FROM note ORDER BY body")
    check_result(
        f"{volume}: the queued writes commit, if necessary by force",
        rows == [["checked"], ["online"], ["script"]],
        f"{rows}, refusals {refusals}",
    )
exit_with_status()
