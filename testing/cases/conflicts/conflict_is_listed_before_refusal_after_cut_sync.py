"""Input: a device with a small pin queues a write that sets a job's status and inserts a note. Another device cancels that
job and changes the pinned rows. The sync's reply is cut after the refusal, or (control) is complete. Online again, the
device syncs if the write is still `queued`, lists the conflict and keeps theirs.
Expected: the row is `assigned` with theirs 'cancelled', and the note commits (W19, W20).
bb9feb3: the conflict is listed on the snapshot before the refusal, as `failed`. Keeping theirs discards the note.
"""

import lazypage
from support import Cluster, Relay, capture_error, check_result, exit_with_status
from support.device import JOBS_SQL

MAX_REPLY_BYTES = 10_000
cluster = Cluster()
relay = Relay(cluster)
for name, is_cut in (("control", False), ("the reply is cut", True)):
    volume = cluster.create_volume(JOBS_SQL)
    directory = cluster.create_path()
    with lazypage.Client(relay.write_config("quic"), timeout=3).open_replica(
        volume, directory
    ) as device:
        device.pin_query("screen", "SELECT * FROM job; SELECT * FROM note")
        device.queue_script(
            "UPDATE job SET status = 'done' WHERE id = 7; INSERT INTO note(body) VALUES ('visited')"
        )
        cluster.open_replica(volume).execute(
            "UPDATE job SET status = 'cancelled', detail = hex(randomblob(100))"
        )
        relay.reset_faults()
        if is_cut:
            relay.udp_filter = lambda direction, data, flow: (
                relay.byte_counts["down"] < MAX_REPLY_BYTES
            )
        capture_error(device.sync)
        states = [write.state for write in device.list_outbox()]
        assert states in (["refused"], ["queued"]), f"unexpected outbox states {states}"
    relay.reset_faults()
    with cluster.client.open_replica(volume, directory) as device:
        if states == ["queued"]:
            device.sync()
        [conflict] = device.list_conflicts()
        device.resolve_conflict(conflict, "theirs")
        device.sync()
    rows = cluster.read_committed_rows(volume, "SELECT body FROM note")
    check_result(
        name, rows == [("visited",)], f"notes {rows}, causes {[row.cause for row in conflict.rows]}"
    )
exit_with_status()
