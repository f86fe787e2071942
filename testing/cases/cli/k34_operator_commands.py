"""K34. Requires jq.
Input: (a) `cluster remove store3` is repeated. (b) The leader gets SIGTERM during a reserved
migration, while another device writes. (c) `back-up-volumes` gets SIGKILL during an export, and a
later backup completes.
Expected: (O9) the repetition succeeds; (W24, O3) the migration commits; (O16, O27) no snapshot of
the killed backup remains without an expiry. (a) and (b) are documented limits.
bb9feb3: (a) fails with `InvalidArgument`, (b) with `StaleSnapshot`, and (c) leaves its snapshot.
"""

import json
import os
import signal
import subprocess

from support import (
    EXECUTABLE,
    Cluster,
    build_series,
    build_visits,
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
    start_call,
    wait_until,
)

cluster = Cluster("--shards", 1)
volume = cluster.create_volume(build_visits(100_000))
os.environ["PATH"] = f"{EXECUTABLE.parent}:{os.environ['PATH']}"


def list_backup_snapshots():
    snapshots = get_json("snapshot", "list", volume)["snapshots"]
    return [snapshot for snapshot in snapshots if snapshot["name"].startswith("backup-")]


def has_expiry(snapshot):
    """Returns whether a field such as `expires_at` or `expiry` is set. bb9feb3 has no such field."""
    return any("expir" in field and value for field, value in snapshot.items())


subprocess.run(["deploy/back-up-volumes", cluster.create_path()], check=True)
check_result("control: a complete backup", not list_backup_snapshots(), list_backup_snapshots())
backup = subprocess.Popen(["deploy/back-up-volumes", cluster.create_path()], start_new_session=True)
if wait_until(list_backup_snapshots, timeout=5):
    os.killpg(backup.pid, signal.SIGKILL)
subprocess.run(["deploy/back-up-volumes", cluster.create_path()], check=True)
snapshots = list_backup_snapshots()
check_result("(c) a killed backup", all(map(has_expiry, snapshots)), snapshots)

MIGRATION = f"UPDATE visit SET counter = counter + ({build_series(20_000_000)} SELECT count(*) FROM series) WHERE id = 1"
for name, has_restart in (("control: a reserved migration", False), ("(b) a leader change", True)):
    writer, leader = cluster.open_replica(volume), get_json("volume", "info", volume)["leader"]
    arguments = (volume, cluster.create_path(), MIGRATION, "--reserve", "--json")
    migration = start_call(cluster.run_sql, *arguments)
    while not migration.done():
        sql = "UPDATE visit SET counter = counter + 1 WHERE id = 2"
        write = start_call(writer.execute, sql, mode="script")
        if not wait_until(write.done, timeout=0.6):
            break  # The reservation delays this write.
    if has_restart:
        cluster.run_command("stop", leader)
        cluster.run_command("start", leader)
    outcome, write_lsn = json.loads(migration.result()[0].stdout), write.result()[0].lsn
    actual = f"migration: {outcome.get('error') or outcome['lsn']}, {write_lsn=}"
    check_result(name, "error" not in outcome, actual)

for name in ("control: the first removal", "(a) its repetition"):
    result = run_lazypage("cluster", "remove", "store3")
    check_result(name, result.returncode == 0, describe_exit(result))
exit_with_status()
