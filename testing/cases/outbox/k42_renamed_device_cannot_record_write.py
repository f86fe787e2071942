"""Input: a device with a `submit` token queues a write whose page it lacks. Another device commits.
The first then gets a token with another device name, and syncs.
Expected: the write commits, as it does with the same name (control).
Fault (K42): it is refused with `SnapshotExpired`, since its snapshot precedes that name's first sync.
"""

import lazypage
from support import Cluster, build_visits, check_result, exit_with_status
from support.transport import create_device_token

cluster = Cluster()
for name, later_device in (("control: the same name", "tablet"), ("another name", "renamed")):
    volume, directory = cluster.create_volume(build_visits(3000)), cluster.create_path()
    client = lazypage.Client(token=create_device_token(volume, "submit", "tablet"))
    with client.open_replica(volume, directory) as device:
        device.query("SELECT * FROM visit WHERE id = 1")
        device.set_offline(True)
        device.execute("UPDATE visit SET counter = 1 WHERE id = 2000")
    cluster.client.execute_remote(volume, "UPDATE visit SET counter = 1 WHERE id = 1")
    client = lazypage.Client(token=create_device_token(volume, "submit", later_device))
    with client.open_replica(volume, directory) as device:
        errors = [write.error for write in device.sync().conflicts]
    check_result(name, not errors, errors)
exit_with_status()
