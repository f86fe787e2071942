"""Input: a `checked` transaction cancels job 2, of customer "old". The volume is deleted, and imported again
with another job 2. Two syncs, as from a background thread, report VolumeRecreated and reset the replica.
They run while the transaction is open, or (control) after its commit.
Expected: the write, which was made on the old volume, is not applied to the new one (C15, P1.4, P8.2).
bb9feb3: if the syncs run first, it commits, and cancels the job of customer "new".
"""

import contextlib
import sqlite3

import lazypage
from support import Cluster, capture_error, check_result, exit_with_status

SETUP = "CREATE TABLE job(id INTEGER PRIMARY KEY, customer, status); INSERT INTO job VALUES (2, '{}', 'open')"
cluster = Cluster()
for name, syncs_first in (
    ("control: syncs after the commit", False),
    ("syncs during the transaction", True),
):
    volume = cluster.create_volume(SETUP.format("old"))
    device = cluster.open_resident_replica(volume)
    transaction = device.begin_write(mode="checked")
    transaction.execute(lazypage.Statement("UPDATE job SET status = 'cancelled' WHERE id = 2"))
    with contextlib.closing(sqlite3.connect(path := cluster.create_path())) as connection:
        connection.executescript(SETUP.format("new"))
    cluster.client.delete_volume(volume)
    cluster.client.import_file(path, volume)
    calls = [device.sync, device.sync] * syncs_first + [
        transaction.commit,
        device.sync,
        device.sync,
    ]
    for call in calls:
        capture_error(call)
    rows = cluster.read_committed_rows(volume, "SELECT * FROM job")
    check_result(name, rows == [(2, "new", "open")], rows)
exit_with_status()
