"""Input: requests with a field or an operation that only a later release knows.
Expected: the node skips an optional field. It answers any other with `UnsupportedVersion`, and
applies nothing.
"""

import os
from typing import Any

from support import Cluster, check_result, exit_with_status
from support.transport import (
    build_exchange,
    create_device_token,
    decode_frame,
    read_frames,
    send_request,
)

UNKNOWN_TAG, ERROR_FRAME, UNSUPPORTED_VERSION = 100, 1, 21

cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE job(status)")
token = create_device_token(volume, "submit", "device")


def build_write(status: str, key: int) -> dict[int, Any]:
    """Returns an Exchange whose statement has an unknown field with `key`."""
    operation = build_exchange(f"INSERT INTO job VALUES ('{status}')", {0: os.urandom(16)})
    [write] = operation[0][0]
    [statement] = write[4][1][0]
    statement[key] = [{0: "nested"}, None]
    return operation


node_names = list(cluster.get_node_pids())
for node_name in node_names:
    send_request(
        cluster, node_name, token, volume, build_write("optional", -1 - UNKNOWN_TAG)
    ).read()
    for name, request in {
        "field": build_write("required", UNKNOWN_TAG),
        "variant": UNKNOWN_TAG,
    }.items():
        *_, last_frame = read_frames(send_request(cluster, node_name, token, volume, request))
        tag, error = decode_frame(last_frame)
        is_refused = tag == ERROR_FRAME and error[0] == UNSUPPORTED_VERSION
        check_result(
            f"{node_name}: unknown {name}",
            is_refused and f"{name} {UNKNOWN_TAG}" in error[1],
            error,
        )
rows = cluster.read_committed_rows(volume, "SELECT status FROM job")
check_result("only optional fields are skipped", rows == [("optional",)] * len(node_names), rows)
exit_with_status()
