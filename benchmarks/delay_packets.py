"""Delays what a network namespace of `support.network` sends, for a kernel without netem.

Usage, inside that namespace: delay_packets.py DELAY_MS DURATION_S
"""

import fcntl
import os
import select
import socket
import struct
import subprocess
import sys
import time
from collections import deque

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
# The first half of the bridge's subnet and the second, which are more specific than its own route.
ROUTES = ["10.0.0.0/25", "10.0.0.128/25"]
IP_DESTINATION = slice(16, 20)


def main() -> None:
    delay_s, end_time = float(sys.argv[1]) / 1000, time.monotonic() + float(sys.argv[2])
    tunnel = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"delay0", IFF_TUN | IFF_NO_PI))
    output = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    output.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
    commands = ["link set delay0 txqueuelen 10000 up"]
    commands += [f"route add {route} dev delay0" for route in ROUTES]
    subprocess.run(["ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
    packets: deque[tuple[float, bytes]] = deque()
    while (now := time.monotonic()) < end_time:
        while packets and packets[0][0] <= now:
            packet = packets.popleft()[1]
            output.sendto(packet, (socket.inet_ntoa(packet[IP_DESTINATION]), 0))
        if select.select([tunnel], [], [], (packets[0][0] if packets else end_time) - now)[0]:
            packet = os.read(tunnel, 1 << 16)
            if packet[0] >> 4 == 4:
                packets.append((time.monotonic() + delay_s, packet))


if __name__ == "__main__":
    main()
