"""Input: one thread queues 11 writes on one token, which lack a page. Another syncs meanwhile.
Expected: all commit (W6). No other device writes.
d770f3a: in about half of the trials one is refused, with equal expected and found values. The sync
stores the pending successors between the rebase of that write's token and its enqueueing.
"""

from support import Cluster, check_result, exit_with_status, start_call, upload_outbox

SCHEMA = """
    CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 0);
    CREATE TABLE part(id INTEGER PRIMARY KEY, stock); INSERT INTO part VALUES (1, 10);"""
QUERY = "SELECT status FROM job WHERE id = 1"
WRITE_SQL = "UPDATE job SET status = status + 1; UPDATE part SET stock = stock + 1"
TRIAL_COUNT = 30
cluster = Cluster()


def run_trial(is_resident: bool) -> list[str]:
    """Returns the first refusal, if there is one."""
    open_replica = cluster.open_resident_replica if is_resident else cluster.open_replica
    with open_replica(cluster.create_volume(SCHEMA)) as device:
        options = {"based_on": device.query(QUERY).read_token, "mode": "script"}
        device.queue_script(WRITE_SQL, **options)
        sync = start_call(device.sync)
        for _ in range(10):
            device.queue_script(WRITE_SQL, **options)
        sync.result()
        return upload_outbox(device)[:1]


for name, is_resident in (("control: resident page", True), ("missing page", False)):
    refusals = [refusal for _ in range(TRIAL_COUNT) for refusal in run_trial(is_resident)]
    check_result(name, not refusals, f"{len(refusals)} of {TRIAL_COUNT} trials: {refusals[:1]}")
exit_with_status()
