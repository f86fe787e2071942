"""Input: an offline device inserts job 2 and reads it into a form. Another device inserts its own job 2, so the
insert is refused, and is resolved with "theirs". The form is then saved with its read token. In the control, the
insert commits, and the other device then deletes that job before it inserts its own.
Expected (P8.2, "Row identity" in write-modes.md): a conflict, because the rowid belongs to another row.
Fault: the token names the write that made the row. That write has no commit, which the server ignores, and the rowid
was never deleted. So the edit cancels the other customer's job.
"""

from support import MODES, Cluster, capture_error, check_result, exit_with_status, upload_outbox

SETUP_SQL = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, customer TEXT, status TEXT);
    INSERT INTO job VALUES (1, 'first', 'done');"""
INSERT_SQL = "INSERT INTO job VALUES ((SELECT max(id) + 1 FROM job), ?, 'scheduled')"
EDIT_SQL = "UPDATE job SET status = 'cancelled' WHERE id = 2"


def run_scenario(name: str, mode: str, is_refused: bool) -> None:
    volume = cluster.create_volume(SETUP_SQL)
    with cluster.open_resident_replica(volume) as replica:
        replica.set_offline(True)
        replica.execute(INSERT_SQL, ("own customer",))
        read_token = replica.query("SELECT id, status FROM job WHERE id = 2").read_token
        if not is_refused:
            assert not upload_outbox(replica)
            cluster.client.execute_remote(volume, "DELETE FROM job WHERE id = 2")
        cluster.client.execute_remote(volume, INSERT_SQL, ("other customer",))
        assert bool(upload_outbox(replica)) == is_refused
        for conflict in replica.list_conflicts():
            replica.resolve_conflict(conflict, "theirs")
        replica.sync()
        _, error = capture_error(replica.execute, EDIT_SQL, based_on=read_token, mode=mode)
    rows = cluster.client.query_remote(volume, "SELECT * FROM job WHERE id = 2").rows
    check_result(name, rows == [(2, "other customer", "scheduled")], (error and error.kind, rows))


cluster = Cluster("--shards", 1)
for mode in MODES:
    run_scenario(f"control: the insert has committed, {mode}", mode, is_refused=False)
    run_scenario(f"the insert is discarded, {mode}", mode, is_refused=True)
exit_with_status()
