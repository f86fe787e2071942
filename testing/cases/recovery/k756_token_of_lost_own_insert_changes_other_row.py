"""Input: an offline device inserts job 2 and reads it into a form. The insert commits, and a backup restore loses
it. Another job gets rowid 2. The device syncs, which resets its replica, and saves with the form's read token.
In the controls, the form is read after the upload, or `volume restore` removes the job.
Expected (P8.2, K582): a conflict, because the rowid belongs to another row.
Fault: the token's snapshot precedes the insert, so it is in the restored history. That the row's own write
is lost does not count, and the edit cancels the other customer's job.
"""

from support import MODES, Cluster, capture_error, check_result, exit_with_status, upload_outbox
from support.backup import run_backup, run_restore

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, customer TEXT, status TEXT);
    INSERT INTO job VALUES (1, 'first', 'done');"""
INSERT_SQL = "INSERT INTO job VALUES ((SELECT max(id) + 1 FROM job), ?, 'scheduled')"
READ_SQL = "SELECT id, status FROM job WHERE id = 2"
EDIT_SQL = "UPDATE job SET status = 'cancelled' WHERE id = 2"


def insert_and_read(volume: str, is_queued: bool) -> str:
    with primary.client.open_replica(volume, replica_root / volume) as replica:
        replica.sync_and_query("SELECT * FROM job")
        replica.set_offline(True)
        replica.execute(INSERT_SQL, ("lost customer",))
        queued_token = replica.query(READ_SQL).read_token
        assert not upload_outbox(replica)
        return queued_token if is_queued else replica.query(READ_SQL).read_token


def check_edit(name: str, cluster: Cluster, volume: str, read_token: str, mode: str) -> None:
    cluster.client.execute_remote(volume, INSERT_SQL, ("other customer",))
    with cluster.client.open_replica(volume, replica_root / volume) as replica:
        capture_error(replica.sync)  # It may report `VolumeRecreated`.
        replica.sync()
        _, error = capture_error(replica.execute, EDIT_SQL, based_on=read_token, mode=mode)
    rows = cluster.client.query_remote(volume, "SELECT * FROM job WHERE id = 2").rows
    check_result(name, rows == [(2, "other customer", "scheduled")], (error and error.kind, rows))


primary = Cluster("--shards", 1)
replica_root, backup_directory = primary.create_path(), primary.create_path()
volume = primary.create_volume(SETUP_SQL)
read_token = insert_and_read(volume, is_queued=True)
primary.client.restore_volume(volume, 1, base=2)
check_edit("control: volume restore", primary, volume, read_token, "checked")

scenarios = [("control: read after the upload", False, "checked")]
scenarios += [(f"read while queued, {mode}", True, mode) for mode in MODES]
volumes = [primary.create_volume(SETUP_SQL) for _ in scenarios]
assert run_backup(backup_directory).returncode == 0
tokens = [
    insert_and_read(volume, is_queued)
    for volume, (_, is_queued, _) in zip(volumes, scenarios, strict=True)
]
primary.run_command("down")
standby = Cluster("--shards", 1)
assert run_restore(backup_directory).returncode == 0
for volume, read_token, (name, _, mode) in zip(volumes, tokens, scenarios, strict=True):
    check_edit(name, standby, volume, read_token, mode)
exit_with_status()
