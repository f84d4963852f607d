"""Puts a client 20 ms from the nodes, packet by packet, in the case's own network: 10.9.0.N leads to 127.0.0.N.

A TCP proxy would not do, since the case is about what the client's own kernel sends again.
"""

import fcntl
import os
import queue
import struct
import subprocess
import threading
import time

ONE_WAY = 0.02


def checksum(data):
    total = int.from_bytes(data + b"\0" * (len(data) % 2), "big") % 0xFFFF
    return ((0xFFFF - total) % 0xFFFF).to_bytes(2, "big")


class Link:
    def __init__(self):
        """Every packet to or from a port in `cut` is lost."""
        self.cut, self.packets, self.device = set(), queue.Queue(), os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(self.device, 0x400454CA, struct.pack("16sH", b"far", 0x1001))
        subprocess.run("ip addr add 10.9.0.100/24 dev far && ip link set far up", shell=True, check=True)
        with open("/proc/sys/net/ipv4/conf/far/route_localnet", "w") as setting:
            setting.write("1")
        for work in self.take, self.deliver:
            threading.Thread(target=work, daemon=True).start()

    def take(self):
        while packet := bytearray(os.read(self.device, 2048)):
            is_outward = packet[12] == 10
            node = packet[19 if is_outward else 15]
            if packet[0] != 0x45 or packet[9] != 6 or self.cut & set(struct.unpack(">HH", packet[20:24])):
                continue
            packet[12:20] = [10, 9, 0, 200, 127, 0, 0, node] if is_outward else [10, 9, 0, node, 10, 9, 0, 100]
            packet[10:12] = packet[36:38] = b"\0\0"
            packet[10:12] = checksum(packet[:20])
            packet[36:38] = checksum(packet[12:20] + struct.pack(">HH", 6, len(packet) - 20) + packet[20:])
            self.packets.put((time.monotonic() + ONE_WAY, packet))

    def deliver(self):
        for due, packet in iter(self.packets.get, None):
            time.sleep(max(0, due - time.monotonic()))
            os.write(self.device, packet)
