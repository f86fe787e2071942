"""Input: the volumes of two customers have the same schema and the same leader. A device whose
`write` token names only volume A sets byte 18 of A's SQLite header (the write version) to 3, which
marks A read-only, and sends ten scripts to A. It then restores the byte.
Expected (A3, P3.1, C8): volume B is unaffected, and its devices' writes commit.
bb9feb3: SQLite's BTS_READ_ONLY flag stays on the node's pooled connection, which is reused for every
volume with that schema. Each `checked` or `script` write to B gets the final refusal "attempt to
write a readonly database", including the writes that were queued offline.
"""

import os

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])  # A node then has one QUIC thread.

import lazypage
from support import (
    Cluster,
    capture_error,
    check_result,
    exit_with_status,
    get_json,
    run_lazypage,
    upload_outbox,
)
from support.transport import create_device_token, get_leader_name, write_client_config

SCHEMA = "CREATE TABLE job(id INTEGER PRIMARY KEY, status); INSERT INTO job VALUES (1, 'new')"

cluster = Cluster()


def set_write_version(version):
    page = bytearray.fromhex(get_json("page", "read", volume_a, 0)["hex"])
    page[18] = version
    (path := cluster.create_path()).write_bytes(page)
    arguments = (volume_a, "--base", get_json("volume", "info", volume_a)["lsn"], f"0={path}")
    run_lazypage("page", "commit", *arguments, environment={"LAZYPAGE_TOKEN": token_a})


for write_version in (1, 3, 3, 3):  # A change of leader can separate the volumes of one round.
    volume_a = cluster.create_volume(SCHEMA)
    while get_leader_name(volume_b := cluster.create_volume(SCHEMA)) != get_leader_name(volume_a):
        pass
    token_a = create_device_token(volume_a, "write", "device_a")
    client_b = lazypage.Client(token=create_device_token(volume_b, "submit", "device_b"))
    device_b = cluster.open_resident_replica(volume_b, client_b)
    device_b.set_offline(True)
    device_b.execute("UPDATE job SET status = ? WHERE id = 1", (f"done {write_version}",))

    set_write_version(write_version)
    for protocol in ("quic", "https"):  # Their requests use different connection pools.
        client_a = lazypage.Client(write_client_config(cluster, protocol), token=token_a)
        device_a = cluster.open_replica(volume_a, client_a)
        for _ in range(5):
            capture_error(device_a.execute, "INSERT INTO job(status) VALUES ('a')", mode="script")
    set_write_version(1)

    label = "control" if write_version == 1 else "trigger"
    name = f"{label}, write version {write_version} on volume A"
    refusals = upload_outbox(device_b)
    check_result(f"{name}: refusals of B's offline write", not refusals, refusals)
    device_b = cluster.open_replica(volume_b, client_b)
    sql = "INSERT INTO job(status) VALUES ('b')"
    errors = [capture_error(device_b.execute, sql)[1] for _ in range(20)]
    errors = [str(error) for error in errors if error]
    check_result(f"{name}: errors of 20 writes to B", not errors, (len(errors), set(errors)))
exit_with_status()
