"""Input: two devices claim "the first free job" in `script` mode. device_b gets job 1, and device_a
is told that it has job 2. device_a goes offline, or is reopened offline, and lists its jobs.
Expected: job 2, or NotResident (L1, P9.2, B5).
bb9feb3: job 1, with included_write_count 1 and an empty outbox. The acknowledged write is run again
on the old snapshot, so the read omits its change and shows one that is in no snapshot.
"""

from support import Cluster, capture_error, check_result, exit_with_status
from support.device import JOBS_SQL

CLAIM = """UPDATE job SET owner = ? WHERE id = (SELECT min(id) FROM job WHERE owner IS NULL)
    RETURNING id"""
cluster = Cluster()


def check_claimed_job(name, has_other_claim):
    volume, directory = cluster.create_volume(JOBS_SQL), cluster.create_path()
    device_a = cluster.client.open_replica(volume, directory)
    device_a.query("PRAGMA integrity_check")
    device_a.sync()
    if has_other_claim:
        cluster.open_replica(volume).execute(CLAIM, (2,), mode="script")
    claimed_rows = device_a.execute(CLAIM, (1,), mode="script").rows
    for phase in ("offline", "reopened"):
        device_a.set_offline(True)
        result, error = capture_error(device_a.query, "SELECT id FROM job WHERE owner = 1")
        actual = f"claimed {claimed_rows}, read {error or result.rows}"
        check_result(f"{name}, {phase}", error or result.rows == claimed_rows, actual)
        device_a.close()
        device_a = cluster.client.open_replica(volume, directory)


check_claimed_job("control: no other claim", False)
check_claimed_job("after another device's claim", True)
exit_with_status()
