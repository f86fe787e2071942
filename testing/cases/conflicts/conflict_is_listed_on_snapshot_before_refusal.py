"""Input: device_a has a pin of more than 512 pages. It queues one write that closes job 7 and inserts
a note. device_b cancels job 7. A later online write of device_a uploads the queued one, which is
refused. device_a, still online, calls list_conflicts and keeps theirs.
Expected: job 7 is listed as `assigned` with theirs 'cancelled', and the note commits (W19, W20).
Failing the listing or the resolution until a sync is also correct.
bb9feb3: job 7 is listed as `failed` with theirs 'open', and keeping theirs deletes the note.
"""

from support import Cluster, build_visits, capture_error, check_result, exit_with_status
from support.device import JOBS_SQL, list_cells

cluster = Cluster()


def check_listing(name, pinned_row_count):
    volume = cluster.create_volume(JOBS_SQL + build_visits(6000))
    device_a, device_b = cluster.open_resident_replica(volume), cluster.open_replica(volume)
    device_a.pin_query("visits", "SELECT * FROM visit WHERE id <= ?", (pinned_row_count,))
    device_a.queue_script(
        "UPDATE job SET status = 'done' WHERE id = 7;"
        "INSERT INTO note(job_id, body) VALUES (7, 'report')"
    )
    device_b.execute("UPDATE job SET status = 'cancelled' WHERE id = 7")
    device_a.execute("UPDATE job SET status = 'done' WHERE id = 8", mode="checked")
    cells = []
    for _ in range(2):  # The second iteration resolves what the first has been refused.
        for conflict in capture_error(device_a.list_conflicts)[0] or []:
            _, error = capture_error(device_a.resolve_conflict, conflict, "theirs")
            if not error:
                cells += list_cells(conflict)
        device_a.sync()
    check_result(f"{name}: theirs", {cell[-1] for cell in cells} == {"cancelled"}, cells)
    notes = cluster.read_committed_rows(volume, "SELECT body FROM note")
    check_result(f"{name}: notes", notes == [("report",)], notes)


check_listing("control: small pin", 10)
check_listing("large pin", 6000)
exit_with_status()
