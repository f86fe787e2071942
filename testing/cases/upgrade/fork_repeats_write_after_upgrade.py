"""Input: on release 0.4.0 with one shard, an increment with a supplied id commits. Its volume is copied and deleted.
After `finish-upgrade`, a fork of the copy takes the name, and the write is repeated. Either the copy is a fork
that release 0.4.0 has made, or that release has deleted the volume. In the controls, both steps follow the upgrade.
Expected (P2): the repetition gets `OutcomeUnknown`, since the first volume had that name, is on that shard and is not purged.
Fault: the counter is 2. A fork of 0.4.0 has no `earlier_histories`, and a deletion of 0.4.0 gives no `replaced_id`.
"""

import uuid

import lazypage
from support import capture_error, check_result, exit_with_status, get_json
from support.deployment import Deployment, get_release_directory

INCREMENT = "UPDATE counter SET value = value + 1"
FORK_CONTROL, EARLIER_FORK = "control-forked-after-upgrade", "forked-before-upgrade"
DELETION_CONTROL, EARLIER_DELETION = "control-deleted-after-upgrade", "deleted-before-upgrade"
VOLUMES = (FORK_CONTROL, EARLIER_FORK, DELETION_CONTROL, EARLIER_DELETION)

cluster = Deployment(executable=get_release_directory().with_name("release-0.4.0") / "lazypage")
assert cluster.start_machines("--bootstrap")
client, transaction_id = lazypage.Client(), str(uuid.uuid4())
for volume in VOLUMES:
    client.create_volume(volume)
    client.execute_remote(volume, "CREATE TABLE counter AS SELECT 0 AS value")
    client.execute_remote(volume, INCREMENT, transaction_id=transaction_id)
    client.export_file(volume, cluster.directory / volume)
client.fork_volume(EARLIER_FORK, f"{EARLIER_FORK}-copy")
client.delete_volume(EARLIER_DELETION)

cluster.upgrade_servers()
get_json("cluster", "finish-upgrade")
client.fork_volume(FORK_CONTROL, f"{FORK_CONTROL}-copy")
for volume in (DELETION_CONTROL, EARLIER_DELETION):
    client.import_file(cluster.directory / volume, f"{volume}-copy")
for volume in VOLUMES:
    if volume != EARLIER_DELETION:
        client.delete_volume(volume)
    client.fork_volume(f"{volume}-copy", volume)
    _, error = capture_error(
        client.execute_remote, volume, INCREMENT, transaction_id=transaction_id
    )
    rows = client.query_remote(volume, "SELECT value FROM counter").rows
    check_result(volume, rows == [(1,)], (error and error.kind, rows))
exit_with_status()
