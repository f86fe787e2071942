"""K17.
Input: a relay delays one management request and closes the client's side, so the client repeats it.
(a) `cluster drain node3` is refused for lack of nodes. A node joins, and the delayed request arrives.
(b) `device restore` succeeds. The device is revoked again, `device list-revoked` runs 1,030 times,
and the delayed request arrives.
Expected: (P2.2, P2.5, A9) the refused drain has no effect, and the device's token is still refused.
bb9feb3: node3 is drained, and the revocation is undone. docs/reference/guarantees.md says that listings count.
"""

import asyncio
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support import (
    Cluster,
    Relay,
    check_result,
    describe_exit,
    exit_with_status,
    get_json,
    run_lazypage,
    wait_until,
)

EXIT_TOKEN_REFUSED = 7
cluster = Cluster("--shards", 1)
relay = Relay(cluster)
node_address, tasks = ("127.0.0.1", cluster.base_port), []


def run_with_delayed_request(request_index, *arguments):
    """Runs a command whose HTTP request `request_index` is held until the returned event is set."""
    release = threading.Event()

    async def copy_replies(node_reader, writer):
        while data := await node_reader.read(16384):
            if not writer.is_closing():
                writer.write(data)

    async def delay_request(reader, writer):
        relay.tcp_handler = None
        tasks.append(asyncio.current_task())  # The loop holds only weak references.
        node_reader, node_writer = await asyncio.open_connection(*node_address)
        reply_task, request_count = asyncio.create_task(copy_replies(node_reader, writer)), 0
        while True:
            header = await reader.readexactly(5)
            record = header + await reader.readexactly(int.from_bytes(header[3:]))
            # An encrypted TLS record of this size holds a token.
            request_count += record[0] == 23 and len(record) > 200
            if request_count > request_index:
                break
            node_writer.write(record)
        await asyncio.sleep(0.1)
        writer.close()
        record += await reader.read()
        while not release.is_set():
            await asyncio.sleep(0.05)
        node_writer.write(record)
        await reply_task

    relay.tcp_handler = delay_request
    result = run_lazypage(*arguments, "--config", relay.write_config("https"))
    print(*arguments, describe_exit(result))
    return release


def is_token_refused():
    result = run_lazypage("volume", "info", volume, environment={"LAZYPAGE_TOKEN": token})
    assert result.returncode in (0, EXIT_TOKEN_REFUSED), describe_exit(result)
    return result.returncode == EXIT_TOKEN_REFUSED


volume = cluster.create_volume("CREATE TABLE job(name)")
token = get_json("token", "create", "--volume", volume, "--access", "read", "--device", "tablet")[
    "token"
]
assert not is_token_refused(), "the token is refused before its revocation"
for name, listing_count in (("control: no listing", 0), ("(b) 1,030 listings", 1030)):
    get_json("device", "revoke", "tablet")
    release = run_with_delayed_request(0, "device", "restore", "tablet")
    get_json("device", "revoke", "tablet")
    start_time = time.monotonic()
    list(
        ThreadPoolExecutor(6).map(
            lambda _: get_json("device", "list-revoked"), range(listing_count)
        )
    )
    assert wait_until(is_token_refused), "the token is accepted before the duplicate arrives"
    release.set()
    time.sleep(2)
    is_refused, listing = is_token_refused(), get_json("device", "list-revoked")
    check_result(
        name, is_refused, f"{is_refused=}, {listing} after {time.monotonic() - start_time:.0f} s"
    )

release = run_with_delayed_request(1, "cluster", "drain", "node3")
cluster.run_command("add")
for name in ("control: before the duplicate", "(a) after the duplicate of a refused drain"):
    time.sleep(2)
    states = {node["name"]: node["state"] for node in get_json("cluster", "status")["nodes"]}
    check_result(name, states["node3"] == "active", states)
    release.set()
exit_with_status()
