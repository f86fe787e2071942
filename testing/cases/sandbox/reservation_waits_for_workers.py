"""Input: two devices each run one script of about 1 s of CPU. Meanwhile an administrator starts a
migration of 1 s with `lazypage sql --reserve`, and a device runs a read-only scan.
Expected (W24, R6, R8): the reservation delays only the other writers, until the migration commits.
The read is answered, and the migration and both scripts commit, all well within their 30 s timeout.
bb9feb3: a deadlock. Each script keeps its SQL worker while it waits for the volume's turn, which the
reservation withholds, and a volume gets two workers. The page fetches of the migration and of the
read need a worker too. Nothing advances until both scripts have failed with Unavailable.
"""

import time

import lazypage
from support import (
    Cluster,
    build_series,
    build_visits,
    capture_error,
    check_result,
    describe_exit,
    exit_with_status,
    start_call,
)
from support.transport import create_device_token

SCRIPT = f"INSERT INTO report {build_series(4_000_000)} SELECT count(*) FROM series"
MIGRATION = f"""
    CREATE TABLE summary AS {build_series(500_000)} SELECT count(*) FROM series;
    UPDATE visit SET counter = length(note)"""
SCAN = "SELECT count(*) FROM visit WHERE lower(hex(note)) LIKE '%x%'"

cluster = Cluster()


def open_device(volume, name):
    token = create_device_token(volume, "submit", name)
    return cluster.open_replica(volume, lazypage.Client(token=token))


for label, script_count in (("control", 1), ("trigger", 2)):
    volume = cluster.create_volume(build_visits(20_000) + "CREATE TABLE report(total)")
    reader, directory = open_device(volume, "reader"), cluster.create_path()
    cluster.run_sql(volume, directory, "SELECT 1", check=True)
    devices = [open_device(volume, f"device{index}") for index in range(script_count)]
    scripts = [start_call(device.execute, SCRIPT, mode="script") for device in devices]
    time.sleep(0.1)
    name, start_time = f"{label}, {script_count} running scripts", time.monotonic()
    migration = start_call(cluster.run_sql, volume, directory, MIGRATION, "--reserve", "--no-sync")
    result, error = capture_error(reader.query, SCAN)
    actual = f"{error or result.rows} after {time.monotonic() - start_time:.0f} s"
    check_result(f"{name}: read", not error, actual)
    result = migration.result()[0]
    actual = f"{describe_exit(result)} after {time.monotonic() - start_time:.0f} s"
    check_result(f"{name}: migration", result.returncode == 0, actual)
    errors = [script.result()[1] for script in scripts]
    check_result(f"{name}: errors of the scripts", not any(errors), errors)
exit_with_status()
