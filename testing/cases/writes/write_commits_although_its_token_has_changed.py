"""Input: offline, device_a reads that job 1 is 'open'. Based on that token, it closes the job, and in a
second write inserts an invoice. device_b closes the job and inserts its invoice first.
Expected: both of device_a's writes are refused or blocked, since another device has changed the
token's result (W5, P8.1).
bb9feb3: only the first is refused. The second commits, and the job has two invoices.
"""

from support import Cluster, check_result, exit_with_status, upload_outbox
from support.device import JOBS_SQL

INVOICE_SQL = "INSERT INTO note(job_id, body) VALUES (1, 'invoice')"
cluster = Cluster()
for name, other_status in (("control: another status", "closed"), ("the same status", "done")):
    for mode in ("checked", "script"):
        volume = cluster.create_volume(JOBS_SQL)
        device_a = cluster.open_resident_replica(volume)
        device_a.set_offline(True)
        token = device_a.query("SELECT status FROM job WHERE id = 1").read_token
        device_a.execute("UPDATE job SET status = 'done' WHERE id = 1", based_on=token, mode=mode)
        device_a.execute(INVOICE_SQL, based_on=token, mode=mode)
        cluster.open_replica(volume).execute(
            f"UPDATE job SET status = '{other_status}' WHERE id = 1; {INVOICE_SQL}"
        )
        refusal_count = len(upload_outbox(device_a))
        rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
        check_result(f"{name}, {mode}", len(rows) == 1, f"{refusal_count} refusals, {rows}")
exit_with_status()
