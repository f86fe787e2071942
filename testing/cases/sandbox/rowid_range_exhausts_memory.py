"""Input: a device with a `submit` token sends a `checked` write of about 120 bytes for the node to
record. Its rowid reservation is the block range 0..2^40.
Expected (R3, R4, R11): the write is refused or runs, within `request_memory_bytes`, 1,536 MiB.
bb9feb3: the node lists every block of the range, in its own process and outside any limit, and
allocates over 6 GB. The case kills the node at 1,536 MiB.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import lazypage
from support import Cluster, check_result, exit_with_status, wait_until
from support.transport import (
    build_exchange,
    create_device_token,
    get_leader_name,
    read_memory_mib,
    send_request,
)

REQUEST_MEMORY_MIB = 1536

cluster = Cluster()
volume = cluster.create_volume("CREATE TABLE job(status)")
token, leader_name = create_device_token(volume, "submit", "device_a"), get_leader_name(volume)
cluster.open_replica(volume, lazypage.Client(token=token))  # The device's first sync is at LSN 1.
cluster.open_replica(volume).execute("INSERT INTO job VALUES ('other')")
pid = cluster.get_node_pids()[leader_name]
limit_mib = read_memory_mib(pid) + REQUEST_MEMORY_MIB


def send_write(block_count):
    """Sends an Exchange with one script, which the node records on LSN 1."""
    reservation = {1: {1: [{1: block_count}]}}  # Reserved, with the blocks 0..block_count.
    sql, reference = "INSERT INTO job VALUES ('new')", {0: os.urandom(16)}
    exchange = build_exchange(sql, reference, rowids=reservation, record_lsn=1)
    return send_request(cluster, leader_name, token, volume, exchange).read()


for name, block_count in (("control", 1), ("trigger", 1 << 40)):
    reply = ThreadPoolExecutor().submit(send_write, block_count)

    def has_reply():
        return reply.done() and not reply.exception()

    wait_until(lambda: has_reply() or read_memory_mib(pid) > limit_mib, 60)
    if (peak_mib := read_memory_mib(pid, "VmHWM")) > limit_mib:
        os.kill(pid, signal.SIGKILL)
    actual = f"{peak_mib} MiB, limit {limit_mib} MiB, answered: {has_reply()}"
    check_result(f"{name}: {block_count} blocks", peak_mib <= limit_mib and has_reply(), actual)
    if name == "control":
        rows = cluster.read_committed_rows(volume, "SELECT status FROM job")
        check_result("control: the request commits", ("new",) in rows, rows)
exit_with_status()
