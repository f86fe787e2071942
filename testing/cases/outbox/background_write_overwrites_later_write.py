"""Input: offline, one device stores a 200 KB value in a row that is not resident, with
background=True, and then stores 'removed' in the same cell. Then it syncs. No other device writes.
Expected: both commit in order, and the cell holds 'removed' (P7.4, C12, L4).
bb9feb3: the second write overtakes the first. In `script` mode both are reported as committed, and
the older value remains. If one of the two is `checked`, it conflicts with the device's own write.
"""

import os

from support import Cluster, check_result, exit_with_status, upload_outbox
from support.device import JOBS_SQL

cluster = Cluster()


def check_write_order(name, modes, is_background=True, resident_id=1):
    volume = cluster.create_volume(JOBS_SQL)
    device = cluster.open_replica(volume)
    device.query("SELECT * FROM job WHERE id = ?", (resident_id,))
    device.set_offline(True)
    sql = "UPDATE job SET detail = ? WHERE id = 900"
    device.execute(sql, (os.urandom(200_000),), mode=modes[0], background=is_background)
    device.execute(sql, ("removed",), mode=modes[1])
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT length(detail) FROM job WHERE id = 900")
    is_correct = rows == [(len("removed"),)] and not refusals
    check_result(name, is_correct, f"length {rows}, {len(refusals)} refusals")


check_write_order("control: no background", ("script", "script"), is_background=False)
check_write_order("control: the row is resident", ("script", "script"), resident_id=900)
for write_modes in (("script", "script"), ("script", "checked"), ("checked", "script")):
    check_write_order(f"modes {write_modes}", write_modes)
exit_with_status()
