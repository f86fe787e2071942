"""Input: a device of schema version 1 sends a script that takes about 1 s. While it runs, the
operator runs `volume require-user-version 2`, which succeeds, and then a migration from dollars to
cents, which commits.
Expected (W13): the script is refused with SchemaOutdated, or commits before the migration.
bb9feb3: the version is checked only before the write queues. The script runs again on the migrated
data and commits after the migration, so the table of cents gets an amount in dollars.
"""

import time

import lazypage
from support import Cluster, build_series, check_result, exit_with_status, run_lazypage, start_call
from support.transport import create_device_token

SCHEMA = "CREATE TABLE invoice(amount); PRAGMA user_version = 1"
SCRIPT = f"INSERT INTO invoice {build_series(3_000_000)} SELECT 25 * min(n) FROM series"
MIGRATION = "UPDATE invoice SET amount = amount * 100; PRAGMA user_version = 2"

cluster = Cluster()
for name, is_in_flight in (
    ("control: write after the migration", False),
    ("write in flight", True),
):
    volume = cluster.create_volume(SCHEMA)
    client = lazypage.Client(token=create_device_token(volume, "submit", "device_a"))
    device, office = (
        cluster.open_replica(volume, client, user_version=1),
        cluster.open_replica(volume),
    )
    if is_in_flight:
        write = start_call(device.execute, SCRIPT, mode="script")
        time.sleep(0.1)
    run_lazypage("volume", "require-user-version", volume, 2, check=True)
    migration_lsn = office.execute(MIGRATION, retry=True).lsn
    if not is_in_flight:
        write = start_call(device.execute, SCRIPT, mode="script")
    result, error = write.result()
    rows = cluster.read_committed_rows(volume, "SELECT amount FROM invoice")
    actual = (
        f"migration at LSN {migration_lsn}, write: {error or f'LSN {result.lsn}'}, cents {rows}"
    )
    check_result(name, rows in ([], [(2500,)]), actual)
exit_with_status()
