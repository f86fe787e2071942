"""Usage: link.py DEVICE_INDEX COMMAND...

Runs COMMAND in a new network namespace whose only route is the bad link. The link delays, limits
and drops IP packets between two TUN interfaces, so TCP and QUIC meet the same conditions,
handshakes, slow start and headers included. Prints the bytes that each direction was offered.
"""

import collections
import ctypes
import fcntl
import ipaddress
import json
import os
import random
import select
import struct
import subprocess
import sys
import time

SERVER_ADDRESS = "10.0.0.1"
ONE_WAY_DELAY_S = 0.150
DOWN_BITS_PER_S, UP_BITS_PER_S = 1_000_000, 256_000
LOSS_RATIO = 0.02
MAX_QUEUE_DELAY_S = 1.0

TUNSETIFF, IFF_TUN, IFF_NO_PI, CLONE_NEWNET = 0x400454CA, 0x0001, 0x1000, 0x40000000


class Direction:
    """A drop-tail queue before a link of fixed rate, delay and independent loss."""

    def __init__(self, destination: int, bits_per_s: int) -> None:
        self.destination, self.bits_per_s = destination, bits_per_s
        self.packets: collections.deque[tuple[float, bytes]] = collections.deque()
        self.idle_at = 0.0
        self.byte_count = 0

    def submit_packet(self, packet: bytes, now: float) -> None:
        self.byte_count += len(packet)
        if self.idle_at - now > MAX_QUEUE_DELAY_S:
            return
        self.idle_at = max(self.idle_at, now) + len(packet) * 8 / self.bits_per_s
        if random.random() >= LOSS_RATIO:
            self.packets.append((self.idle_at + ONE_WAY_DELAY_S, packet))

    def deliver_packets(self, now: float) -> None:
        while self.packets and self.packets[0][0] <= now:
            os.write(self.destination, self.packets.popleft()[1])


def create_interface(name: str, local_address: str, peer_address: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
    commands = (
        f"link set dev {name} addrgenmode none\nlink set dev {name} up\nlink set lo up\n"
        f"address add {local_address} peer {peer_address} dev {name}\n"
    )
    subprocess.run(["ip", "-batch", "-"], input=commands.encode(), check=True)
    return descriptor


def main() -> None:
    device_index, command = int(sys.argv[1]), sys.argv[2:]
    device_address = str(ipaddress.ip_address("10.1.0.1") + device_index)
    server_end = create_interface(f"device{device_index}", SERVER_ADDRESS, device_address)
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "cannot create a network namespace")
    device_end = create_interface("uplink", device_address, SERVER_ADDRESS)
    down, up = Direction(device_end, DOWN_BITS_PER_S), Direction(server_end, UP_BITS_PER_S)
    directions = {server_end: down, device_end: up}

    process = subprocess.Popen(command)
    while process.poll() is None:
        due_times = [direction.packets[0][0] for direction in (down, up) if direction.packets]
        timeout_s = max(0, min([*due_times, time.monotonic() + 0.2]) - time.monotonic())
        for source in select.select(list(directions), [], [], timeout_s)[0]:
            directions[source].submit_packet(os.read(source, 65536), time.monotonic())
        for direction in (down, up):
            direction.deliver_packets(time.monotonic())
    print("RESULT", json.dumps({"bytes_down": down.byte_count, "bytes_up": up.byte_count}))
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
