"""K32, a documented limit of P6.1. `retention` is 0 s instead of 15 min.
Input: a synced replica is copied. One of the two syncs past a commit, `gc` runs, and the other reads.
(a) The copy is a directory, and the original moves on. (b) The copy is a disk image, which keeps the
directory's inode, and the copy moves on. The case exchanges the files within one directory for that.
Expected: (B7, P6.1, X1) the sleeping replica reads its snapshot. A grace period after a release narrows (a).
bb9feb3: in (a) and (b) the read gets `SnapshotExpired`. No complete fix exists for a copy that has never
contacted a server. (b) is only printed, because it equals the release of a lease by its own device.
"""

import shutil
import time

from support import Cluster, capture_error, check_result, exit_with_status, get_json

cluster = Cluster("--shards", 1, "--retention", "0s")


def run_scenario(variant):
    volume = cluster.create_volume("CREATE TABLE job(status); INSERT INTO job VALUES ('new')")
    writer = cluster.open_replica(volume)
    writer.execute("UPDATE job SET status = 'open'")
    original, copy = cluster.create_path(), cluster.create_path()
    with cluster.client.open_replica(volume, original) as replica:
        replica.sync()
    shutil.copytree(original, copy)
    active, sleeping = (copy, original) if variant == "copy moves" else (original, copy)
    with cluster.client.open_replica(volume, active) as replica:
        for index in range(3):
            writer.execute(f"UPDATE job SET status = 'edit {index}'")
            writer.sync()
            replica.sync()
    if variant == "image moves":
        shutil.copytree(copy, sleeping := original, dirs_exist_ok=True)
    time.sleep(1)
    cluster.run_sql(volume, cluster.create_path(), "SELECT 1")
    get_json("gc", volume)
    result, error = capture_error(
        cluster.client.open_replica(volume, sleeping).query, "SELECT * FROM job"
    )
    return error.kind if error else result.rows


rows = run_scenario("copy moves")
check_result("control: a copied directory moves on", rows == [("open",)], rows)
rows = run_scenario("original moves")
check_result("(a) the original moves on", rows == [("open",)], rows)
print("limit (b):", run_scenario("image moves"))
exit_with_status()
