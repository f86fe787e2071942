"""Input: release 0.1.0 opens a replica, and closes it before any sync or write, as an application
does that first starts offline. Servers and device are upgraded, and the application opens it again.
Expected: the replica opens and syncs (F3, F4).
bb9feb3: its state files are empty, so `mark_directory` in crates/client/src/file_store.rs takes
them for another program's. Every opening fails with "would overwrite the existing file".
Requires: CASE_RELEASE_DIRECTORY with release 0.1.0.
"""

import lazypage
from support import capture_error, check_result, exit_with_status
from support.deployment import Deployment, get_release_directory, run_release_program

DEVICE_PROGRAM = """
import sys
import lazypage

client = lazypage.Client()
client.create_volume("jobs")
with client.open_replica("jobs", f"{sys.argv[1]}/control") as replica:
    replica.sync()
client.open_replica("jobs", f"{sys.argv[1]}/unsynced").close()
"""

deployment = Deployment(executable=get_release_directory() / "lazypage")
assert deployment.start_machines("--bootstrap")
run_release_program(DEVICE_PROGRAM, deployment.directory)
deployment.upgrade_servers()
client = lazypage.Client()
for name in ("control", "unsynced"):
    directory = deployment.directory / name
    _, error = capture_error(lambda: client.open_replica("jobs", directory).sync())
    check_result(f"{name}: the replica opens and syncs", not error, error)
exit_with_status()
