"""Input: one device, with all pages resident, queues a photo with background=True. (a) It then deletes that
photo online, in `checked` mode with retry=True. (b) The photo has 5 MiB, and a later queued `script`
write copies its length into a note.
Expected: the later write waits, since it uses the photo's row or queries its table (C12, P7.4).
bb9feb3: (a) the DELETE is acknowledged before the INSERT, and the deleted photo stays for good.
(b) The note has the length of the value before the photo.
"""

import os

from support import Cluster, check_result, exit_with_status, upload_outbox
from support.device import JOBS_SQL

cluster = Cluster()


def check_delete(name, is_background):
    device = cluster.open_resident_replica(volume := cluster.create_volume(JOBS_SQL))
    sql = "INSERT INTO photo(job_id, content) VALUES (8, ?)"
    device.queue_script(sql, (os.urandom(200_000),), background=is_background)
    status = device.execute("DELETE FROM photo WHERE job_id = 8", mode="checked", retry=True).status
    refusals = upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT job_id FROM photo")
    check_result(name, rows == [], f"delete {status}, refusals {refusals}, photos {rows}")


def check_query(name, photo_bytes):
    device = cluster.open_resident_replica(volume := cluster.create_volume(JOBS_SQL))
    sql = "UPDATE job SET detail = ? WHERE id = 5"
    device.queue_script(sql, (os.urandom(photo_bytes),), background=True)
    sql = "INSERT INTO note(body) SELECT length(detail) FROM job WHERE id = 5"
    device.queue_script(sql, mode="script")
    upload_outbox(device)
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    check_result(name, rows == [(str(photo_bytes),)], rows)


check_delete("control: foreground photo", False)
check_query("control: a photo of 200 KB", 200_000)
check_delete("(a) background photo", True)
check_query("(b) a photo of 5 MiB", 5 << 20)
exit_with_status()
