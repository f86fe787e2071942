"""Input: offline, device_a sets a status to 'done', and then to 'billed' in `script` mode. device_b sets it
to 'cancelled'. The conflict lists mine 'billed' and theirs 'cancelled'. device_a keeps theirs, or
chooses the value 'review'.
Expected: the resolution succeeds, the chosen value is stored, and the outbox ends empty (P8.3, W20).
bb9feb3: the resolution succeeds, and 'billed' is stored.
"""

from support import Cluster, check_result, exit_with_status
from support.device import JOBS_SQL, resolve_conflicts

cluster = Cluster()
for name, mode in (("control: checked", "checked"), ("script", "script")):
    for resolution, status in (("theirs", "cancelled"), ({"status": "review"}, "review")):
        volume = cluster.create_volume(JOBS_SQL)
        device_a = cluster.open_resident_replica(volume)
        device_a.queue_script("UPDATE job SET status = 'done' WHERE id = 1")
        device_a.queue_script("UPDATE job SET status = 'billed' WHERE id = 1", mode=mode)
        cluster.open_replica(volume).execute("UPDATE job SET status = 'cancelled' WHERE id = 1")
        device_a.sync()
        outcome = resolve_conflicts(device_a, device_a.list_conflicts(), resolution)
        rows = cluster.read_committed_rows(volume, "SELECT status FROM job WHERE id = 1")
        is_correct = outcome.is_complete and rows == [(status,)]
        check_result(f"{name}, {resolution}", is_correct, f"rows {rows}, {outcome}")
exit_with_status()
