#!/usr/bin/env python3
"""Runs a command in a new network namespace whose loopback traffic is delayed. It needs root.

Example: run_with_delay.py --round-trip-ms 1 -- scripts/run_benchmarks.py single
Packets pass through a TUN device, so the kernel needs no netem. Each queue polls on one core.
"""

import argparse
import collections
import contextlib
import ctypes
import fcntl
import multiprocessing
import os
import struct
import subprocess
import sys
import time

DEVICE = "delay0"
MTU_BYTES = 65000
CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN, IFF_MULTI_QUEUE, IFF_NO_PI = 0x1, 0x100, 0x1000
# Locally generated packets leave through the device, and are delivered when they return from it.
SETUP_COMMANDS = f"""
ip link set lo up
ip link set {DEVICE} mtu {MTU_BYTES} txqueuelen 10000 up
sysctl -q net.ipv4.conf.{DEVICE}.route_localnet=1 net.ipv4.conf.{DEVICE}.accept_local=1
sysctl -q net.ipv4.conf.{DEVICE}.rp_filter=0 net.ipv4.conf.all.rp_filter=0
ip route add default dev {DEVICE} src 127.0.0.1 table 100
ip rule add priority 1 iif lo table 100
ip rule add priority 2 table local
ip rule delete priority 0
"""


def open_queue() -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    request = struct.pack("16sH22x", DEVICE.encode(), IFF_TUN | IFF_MULTI_QUEUE | IFF_NO_PI)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    return descriptor


def forward_packets(descriptor: int, delay_seconds: float, core: int) -> None:
    os.sched_setaffinity(0, [core])
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        now = time.monotonic()
        with contextlib.suppress(BlockingIOError):
            packets.append((now + delay_seconds, os.read(descriptor, MTU_BYTES)))
        if packets and packets[0][0] <= now:
            os.write(descriptor, packets.popleft()[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--round-trip-ms", type=float, default=1)
    parser.add_argument("--queue-count", type=int, default=4, help="they use the last cores")
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        sys.exit(f"cannot create a network namespace: {os.strerror(ctypes.get_errno())}")
    for core in sorted(os.sched_getaffinity(0))[-arguments.queue_count :]:
        multiprocessing.get_context("fork").Process(
            target=forward_packets,
            args=(open_queue(), arguments.round_trip_ms / 2000, core),
            daemon=True,
        ).start()
    subprocess.run(["sh", "-ec", SETUP_COMMANDS], check=True)
    sys.exit(subprocess.run(arguments.command, check=False).returncode)


if __name__ == "__main__":
    main()
