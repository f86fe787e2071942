"""The proxies that inject network faults."""

import asyncio
import contextlib
import functools
import json
import multiprocessing
import os
import random
import re
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from common import RELAY_HOST, Event


def find_socket_owner(process_ids: dict[str, int], source_port: int, target_port: int) -> str:
    """Returns the key of the process with the socket between the two ports, or an empty string."""
    pattern = rf":{source_port:04X} \w+:{target_port:04X}(?:\s+\S+){{6}}\s+(\d+)"
    tables = "".join(path.read_text() for path in Path("/proc/net").glob("tcp*"))
    sockets = {f"socket:[{inode}]" for inode in re.findall(pattern, tables)}
    for name, process_id in process_ids.items():
        with contextlib.suppress(OSError):
            for descriptor in Path(f"/proc/{process_id}/fd").iterdir():
                with contextlib.suppress(OSError):
                    if os.readlink(descriptor) in sockets:
                        return name
    return ""


def start_parent_monitor() -> None:
    """Ends this worker process when its parent has ended, even by SIGKILL."""

    def wait_for_parent(parent_process_id: int) -> None:
        while os.getppid() == parent_process_id:
            time.sleep(0.5)
        os._exit(0)

    threading.Thread(target=wait_for_parent, args=(os.getppid(),), daemon=True).start()


class PartitionProxy:
    """Controls a `ProxyServer`. In its own process, that shares no interpreter lock with others."""

    def __init__(self, ports: dict[str, int]) -> None:
        command = [sys.executable, sys.argv[0], "--proxy", json.dumps(ports)]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.block_links([])

    def send_update(self, **fields: Any) -> None:
        """Returns once the proxy has applied `fields`. Only one thread may call it."""
        assert self.process.stdin and self.process.stdout
        self.process.stdin.write(json.dumps(fields).encode() + b"\n")
        self.process.stdin.flush()
        if not self.process.stdout.readline():
            raise RuntimeError(f"the proxy exited with {self.process.wait()}")

    def block_links(self, links: Iterable[tuple[str, str]]) -> None:
        """Blocks each (source, target) in `links`, and opens all other links."""
        self.send_update(blocked_links=list(links))

    def register_process(self, name: str, process_id: int) -> None:
        self.send_update(process_ids={name: process_id})


class ProxyServer:
    """Forwards the servers' peer connections from 127.0.0.2 to 127.0.0.1, unless partitioned."""

    def __init__(self, ports: dict[str, int]) -> None:
        self.ports = ports
        self.process_ids: dict[str, int] = {}
        self.blocked_links: set[tuple[str, str]] = set()
        # Threads would starve the forwarding of the interpreter lock, and the peers' timeouts would
        # then cause more connections and lookups (K417).
        context = multiprocessing.get_context("spawn")
        self.lookup_pool = ProcessPoolExecutor(4, context, start_parent_monitor)

    async def run_proxy(self) -> None:
        """Applies the updates on standard input, until that ends."""
        for name, port in self.ports.items():
            accept_connection = functools.partial(self.forward_connection, name, port)
            await asyncio.start_server(accept_connection, "127.0.0.2", port, limit=1 << 20)
        while line := await asyncio.to_thread(sys.stdin.readline):
            update = json.loads(line)
            self.process_ids |= update.get("process_ids", {})
            self.blocked_links = set(map(tuple, update.get("blocked_links", self.blocked_links)))
            print(flush=True)
        self.lookup_pool.shutdown(cancel_futures=True)
        os._exit(0)

    async def forward_connection(
        self, name: str, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            target_reader, target_writer = await asyncio.open_connection("127.0.0.1", port)
            arguments = (self.process_ids.copy(), writer.get_extra_info("peername")[1], port)
            # The lookup is slow, so it delays forwarding only during a partition.
            source = asyncio.wrap_future(self.lookup_pool.submit(find_socket_owner, *arguments))
            await asyncio.gather(
                self.forward_bytes(reader, target_writer, source, name, False),
                self.forward_bytes(target_reader, writer, source, name, True),
            )

    async def forward_bytes(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        source: asyncio.Future[str],
        target: str,
        is_reply: bool,
    ) -> None:
        """Delays data and end-of-file while the link is blocked, as TCP retransmission would."""
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while True:
                data = await reader.read(1 << 18)
                while self.blocked_links:
                    link = (target, await source) if is_reply else (await source, target)
                    if link not in self.blocked_links:
                        break
                    await asyncio.sleep(0.02)
                if not data:
                    return
                writer.write(data)
                await writer.drain()


class SlowRelay:
    """Relays the devices' UDP and TCP with a delay, and drops, duplicates and delays datagrams."""

    def __init__(self, ports: list[int]) -> None:
        self.ports = ports
        self.random = random.Random()
        self.flows: dict[tuple[int, Any], Event] = {}

    async def run_relay(self) -> None:
        self.loop = asyncio.get_running_loop()
        for port in self.ports:
            listener = self.create_socket()
            listener.bind((RELAY_HOST, port))
            self.loop.add_reader(listener, self.receive_request, listener, port)
            await asyncio.start_server(functools.partial(self.relay_stream, port), RELAY_HOST, port)
        parent_process_id = os.getppid()
        while os.getppid() == parent_process_id:
            await asyncio.sleep(0.5)
            for key, flow in list(self.flows.items()):
                if time.monotonic() > flow["last_time"] + 12:
                    self.loop.remove_reader(flow["upstream"])
                    self.flows.pop(key)["upstream"].close()
                elif self.random.random() < 0.03:
                    direction = self.random.choice(["up", "down", "down"])
                    flow[f"{direction}_outage_end"] = time.monotonic() + self.random.uniform(0.3, 3)

    def create_socket(self) -> socket.socket:
        udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        udp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2 << 20)
        udp_socket.setblocking(False)
        return udp_socket

    def receive_request(self, listener: socket.socket, port: int) -> None:
        with contextlib.suppress(OSError):
            for _ in range(64):
                data, address = listener.recvfrom(65536)
                if (flow := self.flows.get((port, address))) is None:
                    flow = {"upstream": self.create_socket(), "listener": listener}
                    flow["address"] = address
                    flow["upstream"].connect(("127.0.0.1", port))
                    self.loop.add_reader(flow["upstream"], self.receive_reply, flow)
                    self.flows[port, address] = flow
                flow["last_time"] = time.monotonic()
                self.schedule_datagram("up", data, flow)

    def receive_reply(self, flow: Event) -> None:
        with contextlib.suppress(OSError):
            for _ in range(64):
                self.schedule_datagram("down", flow["upstream"].recv(65536), flow)

    def schedule_datagram(self, direction: str, data: bytes, flow: Event) -> None:
        choice = self.random.random()
        if choice < 0.01 or time.monotonic() < flow.get(f"{direction}_outage_end", 0):
            return
        self.loop.call_later(0.03, self.send_datagram, direction, data, flow)
        if choice > 0.99:
            delay_seconds = self.random.uniform(0.03, 3)
            self.loop.call_later(delay_seconds, self.send_datagram, direction, data, flow)

    def send_datagram(self, direction: str, data: bytes, flow: Event) -> None:
        with contextlib.suppress(OSError):
            if direction == "up":
                flow["upstream"].send(data)
            else:
                flow["listener"].sendto(data, flow["address"])

    async def relay_stream(
        self, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        async def copy_bytes(source: asyncio.StreamReader, target: asyncio.StreamWriter) -> None:
            with contextlib.suppress(OSError), contextlib.closing(target):
                while data := await source.read(1 << 18):
                    # A long delay delivers a request after its caller's timeout.
                    is_stalled = self.random.random() < 0.01
                    await asyncio.sleep(self.random.uniform(1, 5) if is_stalled else 0.03)
                    target.write(data)
                    await target.drain()

        with contextlib.suppress(OSError), contextlib.closing(writer):
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
            await asyncio.gather(copy_bytes(reader, node_writer), copy_bytes(node_reader, writer))
