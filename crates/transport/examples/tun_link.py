#!/usr/bin/env python3
"""Runs a command behind the bad link at the IP level, so that kernel TCP can be compared with QUIC.

    sudo unshare --net python3 tun_link.py target/release/examples/loopback wakes

Packets to 10.0.0.2 return to 10.0.0.1 with their addresses swapped. Each client port has its own
link: 300 ms round trip, 1 Mbit/s down, 256 kbit/s up and 2% loss.
"""

import fcntl
import heapq
import os
import random
import select
import struct
import subprocess
import sys
import time

SERVER_PORT = 7400
ONE_WAY_DELAY_S = 0.150
UP_BITS_PER_S, DOWN_BITS_PER_S = 256e3, 1e6
LOSS_RATIO = 0.02
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def open_tun_device():
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"tun0", IFF_TUN_NO_PI))
    for command in [
        "ip address add 10.0.0.1/24 dev tun0",
        "ip link set tun0 up txqueuelen 10000",
        "ip link set lo up",
        "sysctl -q net.ipv4.tcp_no_metrics_save=1",
    ]:
        subprocess.run(command.split(), check=True)
    return descriptor


def relay_packets(descriptor, process):
    deliveries, idle_times = [], {}
    while process.poll() is None:
        timeout = max(0, deliveries[0][0] - time.monotonic()) if deliveries else 0.1
        is_readable = select.select([descriptor], [], [], timeout)[0]
        now = time.monotonic()
        if is_readable and (packet := os.read(descriptor, 2048))[0] == 0x45:
            ports = struct.unpack_from("!HH", packet, 20)
            rate = UP_BITS_PER_S if ports[1] == SERVER_PORT else DOWN_BITS_PER_S
            idle_times[ports] = max(now, idle_times.get(ports, 0)) + 8 * len(packet) / rate
            if random.random() >= LOSS_RATIO:
                swapped = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                heapq.heappush(deliveries, (idle_times[ports] + ONE_WAY_DELAY_S, swapped))
        while deliveries and deliveries[0][0] <= now:
            os.write(descriptor, heapq.heappop(deliveries)[1])


if __name__ == "__main__":
    tun_descriptor = open_tun_device()
    child = subprocess.Popen(sys.argv[1:])
    relay_packets(tun_descriptor, child)
    sys.exit(child.returncode)
