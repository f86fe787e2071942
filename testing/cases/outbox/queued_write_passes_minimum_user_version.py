"""Input: a migration to `user_version` 2 runs with `--reserve`. A `script` write of an application at
version 1 waits behind the reservation. `volume require-user-version 2` is called seconds before the
migration commits.
Expected: the volume refuses the write with `SchemaOutdated` (W13), as it does in the control, where
the write is sent after the minimum is set. It may also commit before the migration, or before
`require-user-version` returns, if that command waits behind the reservation.
bb9feb3: the minimum is checked only before the write enters the sequencer's queue. The write commits
after the migration, on the new schema.
"""

import subprocess
import time

from support import EXECUTABLE, build_series, check_result, exit_with_status, start_call
from support.consensus import ServeCluster

MIGRATION_SQL = f"""INSERT INTO job {build_series(30_000_000)} SELECT 'migration' FROM series
    WHERE n = 1; PRAGMA user_version = 2"""

cluster = ServeCluster(shard_count=1)
cluster.bootstrap_machines()
(volume,) = cluster.create_volumes(1)
cluster.run_sql(volume, "PRAGMA user_version = 1")
client = cluster.create_client(timeout=90)
replicas = [client.open_replica(volume, cluster.create_path(), user_version=1) for _ in range(2)]
for replica in replicas:
    replica.sync()


def start_write(replica):
    return start_call(replica.execute, "INSERT INTO job VALUES ('version 1')", mode="script")


flags = ["--reserve", "--config", cluster.client_path, "--replica", cluster.create_path()]
command = [EXECUTABLE, "sql", volume, MIGRATION_SQL, *flags, "--timeout=90s"]
with subprocess.Popen(command, stdout=subprocess.DEVNULL) as migration:
    while migration.poll() is None:
        waiting_write = start_write(replicas[0])
        time.sleep(1)
        if not waiting_write.done():
            break
    assert migration.poll() is None, "the migration ended before `require-user-version` was called"
    result = cluster.run_client("volume", "require-user-version", volume, "2", timeout=90)
    assert result.returncode == 0, "`require-user-version` failed"
    lsn_after_command = cluster.get_json("volume", "info", volume)["lsn"]
    later_write = start_write(replicas[1])
assert migration.returncode == 0, "the migration failed"
result, error = later_write.result()
check_result(
    "control: write sent after the minimum", error and error.kind == "SchemaOutdated", error
)
head_lsn = cluster.get_json("volume", "info", volume)["lsn"]
result, error = waiting_write.result()
if error:
    is_correct = error.kind == "SchemaOutdated"
else:
    is_correct = result.lsn < head_lsn or result.lsn <= lsn_after_command
actual = f"{result or error}; LSN {lsn_after_command} after `require-user-version`"
check_result("write that waited for the migration", is_correct, actual)
exit_with_status()
