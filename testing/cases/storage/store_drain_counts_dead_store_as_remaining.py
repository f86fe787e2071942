"""Input: one of three machines has been down for longer than `dead_timeout`. The operator runs
`cluster drain store2`, and interrupts it after 8 s. Then a database is imported.
Expected: the drain is refused, since two stores must remain, or it waits without an effect on the
cluster (O9). With one machine down, the import succeeds (O1).
bb9feb3: `set_store_state` counts the store that did not answer as a remaining one. store2 refuses all
puts from then on, so no flush, checkpoint or import succeeds, also after the interruption.
"""

import contextlib
import sqlite3
import subprocess
import time

from support import EXECUTABLE, check_result, describe_exit, exit_with_status
from support.deployment import Deployment

deployment = Deployment(tables='[store_tuning]\ndead_timeout = "3s"')
assert deployment.start_machines("--bootstrap")
source_path = deployment.create_path()
with contextlib.closing(sqlite3.connect(source_path)) as connection:
    connection.execute("CREATE TABLE job(note)")
deployment.run_client("import", source_path, "first", check=True)
deployment.kill_machines(3)
time.sleep(7)
result = deployment.run_client("import", source_path, "second", "--timeout=15s")
check_result("control: an import before the drain", not result.returncode, describe_exit(result))

with contextlib.suppress(subprocess.TimeoutExpired):
    subprocess.run([EXECUTABLE, "cluster", "drain", "store2"], timeout=8)
result = deployment.run_client("import", source_path, "third", "--timeout=15s")
check_result("an import after the drain command", not result.returncode, describe_exit(result))
exit_with_status()
