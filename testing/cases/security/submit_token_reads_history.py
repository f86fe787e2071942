"""Input: a row is inserted at LSN 2 and erased at LSN 3. A new device with a `submit` token then reads
the volume's log, calls `FindOutcome` for the transaction of LSN 2, and sends a `checked` write to be
recorded on LSN 2, with the hash from that outcome as `known_snapshot`.
Expected (A7): `SnapshotExpired`, because LSN 2 precedes the device's first sync. No erased value is
in the reply. In the control, the same requests for the device's own commit return the current value.
bb9feb3: the hash counts as proof that the device holds the snapshot, although `FindOutcome` gives it
to any token. The node runs the SQL on LSN 2, and the refusal's message has the erased value.
"""

import os
import uuid

from support import Cluster, check_result, exit_with_status, get_json
from support.transport import (
    build_exchange,
    create_device_token,
    decode_frame,
    get_leader_name,
    read_frames,
    send_request,
)

ERASED_VALUE, OLD_LSN = "door code 4711", 2
CURRENT_VALUE, CURRENT_LSN = "door code none", 3
QUERY = "SELECT json_extract(1, content) FROM note"  # Its error message quotes `content`.
FIND_OUTCOME, OUTCOME_FRAME = 5, 4

# The requests go to one node, so no other may take over the shard.
cluster = Cluster("--nodes", 1)
volume = cluster.create_volume("CREATE TABLE note(content)")
office = cluster.open_replica(volume)
office.execute("INSERT INTO note VALUES (?)", (ERASED_VALUE,))
office.execute("UPDATE note SET content = ?", (CURRENT_VALUE,))
token, leader_name = create_device_token(volume, "submit", "new_device"), get_leader_name(volume)
os.environ["LAZYPAGE_TOKEN"] = token


def call_node(operation):
    return list(read_frames(send_request(cluster, leader_name, token, volume, operation)))


def build_recording(known_snapshot, lsn=OLD_LSN, sql=QUERY):
    """Returns an Exchange with the script `sql`, which the node records on `lsn`."""
    reference = {0: os.urandom(16)}
    return build_exchange(sql, reference, known_snapshot=known_snapshot, record_lsn=lsn)


def find_snapshot_ids(lsn):
    """Returns the snapshot ids in the reply to `FindOutcome` for the transaction of `lsn`."""
    commit = next(it for it in get_json("volume", "log", volume)["commits"] if it["lsn"] == lsn)
    reference = {0: uuid.UUID(commit["transaction_id"]).bytes, 2: True}
    frames = map(decode_frame, call_node({FIND_OUTCOME: {0: reference}}))
    # The tags are those of `outcome`, `Committed` and `snapshot`.
    return [content[1][0][0] for tag, content in frames if tag == OUTCOME_FRAME]


snapshot_ids = find_snapshot_ids(OLD_LSN)
cases = [
    ("control, without the hash", None),
    *(("with the hash", snapshot_id) for snapshot_id in snapshot_ids),
]
for name, known_snapshot in cases:
    reply = b"".join(call_node(build_recording(known_snapshot)))
    check_result(
        f"{name}: recording on LSN {OLD_LSN}", ERASED_VALUE.encode() not in reply, reply[:90]
    )

call_node(build_recording(None, CURRENT_LSN, f"INSERT INTO note VALUES ('{CURRENT_VALUE}')"))
rows = cluster.read_committed_rows(volume, "SELECT content FROM note")
check_result("control: the device's write commits", rows == [(CURRENT_VALUE,)] * 2, rows)
[snapshot_id] = find_snapshot_ids(CURRENT_LSN + 1)
reply = b"".join(call_node(build_recording(snapshot_id, CURRENT_LSN + 1)))
check_result(
    "control: recording on that commit with its hash", CURRENT_VALUE.encode() in reply, reply[:90]
)
exit_with_status()
