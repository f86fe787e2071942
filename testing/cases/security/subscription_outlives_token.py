"""Input: a device opens a `Subscribe` request. Its token then expires, or the operator removes the
token's issuer key. Another device commits 4 s later.
Expected (A8, A10): the subscription has ended with an error, as it does after `device revoke`.
bb9feb3: it stays open without a time limit, and reports the LSN and hash of every later commit.
"""

import time

from support import Cluster, check_result, exit_with_status, get_json, run_lazypage
from support.transport import (
    create_device_token,
    decode_frame,
    get_leader_name,
    read_frames,
    send_request,
)

SUBSCRIBE, ERROR_FRAME, HEAD_FRAME = 6, 1, 15

cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE job(status)")
key_flags, key_path = ("--key-dir", cluster.data_directory / "keys"), cluster.create_path()
key = get_json("keys", "add-issuer", "--max-access", "submit", "--output", key_path, *key_flags)
time.sleep(2)  # The nodes reload their keys every second.
tokens = {
    "control, revoked device": create_device_token(volume, "read", "device_a"),
    "removed issuer": create_device_token(volume, "read", "device_b", "--issuer-key", key_path),
    "expired token": create_device_token(volume, "read", "device_c", "--expires", "4s"),
}
replies = {}
for name, token in tokens.items():
    response = send_request(cluster, get_leader_name(volume), token, volume, SUBSCRIBE)
    replies[name] = map(decode_frame, read_frames(response))
    assert any(frame[0] == HEAD_FRAME for frame in replies[name]), f"{name}: no Head frame"

run_lazypage("device", "revoke", "device_a", check=True)
run_lazypage("keys", "remove-issuer", *key_flags, "--", key["id"], check=True)
time.sleep(8)
cluster.open_replica(volume).execute("INSERT INTO job VALUES ('new')")
for name, frames in replies.items():
    frame = next(
        (frame for frame in frames if frame[0] in (ERROR_FRAME, HEAD_FRAME)), (ERROR_FRAME, None)
    )
    actual = f"Head {frame[1]}" if frame[0] == HEAD_FRAME else frame
    check_result(f"{name}: next frame", frame[0] == ERROR_FRAME, actual)
exit_with_status()
