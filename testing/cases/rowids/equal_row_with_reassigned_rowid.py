"""Input: an offline device edits job 2, or adds a note to it. Another device deletes the job, and
inserts an equal one that reuses its rowid.
Expected: (P8.2, K13) the write is refused, and can be forced. After the sync it commits.
Fault: it commits on the new job at once.
"""

from support import Cluster, check_result, exit_with_status

SETUP_SQL = """CREATE TABLE job(id INTEGER PRIMARY KEY, visits);
    CREATE TABLE note(job_id REFERENCES job); INSERT INTO job VALUES (1, 0), (2, 0);"""
REUSE_SQL = "DELETE FROM job WHERE id = 2; INSERT INTO job(visits) VALUES (0), (0)"
QUERY = "SELECT sum(visits) + (SELECT count(*) FROM note) FROM job"
cluster = Cluster()
for sql in ("UPDATE job SET visits = visits + 1 WHERE id = 2", "INSERT INTO note VALUES (2)"):
    volume = cluster.create_volume(SETUP_SQL)
    device, other_device = (cluster.open_resident_replica(volume) for _ in range(2))
    device.set_offline(True)
    transaction_id = device.execute(sql, mode="checked").transaction_id
    other_device.execute(REUSE_SQL)
    device.set_offline(False)
    refusals = device.sync().conflicts
    check_result(f"refused: {sql}", refusals and device.list_conflicts(), device.list_conflicts())
    if refusals:
        device.force_write(transaction_id)
    for replica in (device, other_device):
        replica.sync()
        replica.execute(sql, mode="checked")
    rows = cluster.read_committed_rows(volume, QUERY)
    check_result(f"control: commits once it is seen: {sql}", rows[0][0] == 3, rows)
exit_with_status()
