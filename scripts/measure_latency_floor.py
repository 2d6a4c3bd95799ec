#!/usr/bin/env python3
"""Measures the least write latency that a network and its disks allow, without piecelog.

One sample has the steps of a write: a payload goes to three storage machines until two have synced
it, a record goes to a log machine, and a record goes to another one, which syncs it.
"""

import argparse
import json
import math
import os
import random
import select
import socket
import socketserver
import statistics
import struct
import time
from pathlib import Path

# The payload length, and whether to sync the payload.
HEADER = struct.Struct("<I?")
MIN_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES = 1000, 215_000
RECORD_BYTES = 100
SAMPLE_INTERVAL_SECONDS = 0.02


def run_server(host: str, port: int, path: Path) -> None:
    path.write_bytes(bytes(MAX_PAYLOAD_BYTES))
    descriptor = os.open(path, os.O_WRONLY)

    class Handler(socketserver.StreamRequestHandler):
        disable_nagle_algorithm = True

        def handle(self) -> None:
            while header := self.rfile.read(HEADER.size):
                length, must_sync = HEADER.unpack(header)
                payload = self.rfile.read(min(length, MAX_PAYLOAD_BYTES))
                if must_sync:
                    os.pwrite(descriptor, payload, 0)
                    os.fdatasync(descriptor)
                self.wfile.write(b"\0")

    socketserver.ThreadingTCPServer((host, port), Handler).serve_forever()


def send_payload(connections: list[socket.socket], length: int, must_sync: bool) -> float:
    """Returns the seconds until a majority of `connections` has answered."""
    message = HEADER.pack(length, must_sync) + bytes(length)
    start_time = time.perf_counter()
    for connection in connections:
        connection.sendall(message)
    pending, latencies = set(connections), []
    while pending:
        for connection in select.select(pending, [], [])[0]:
            if not connection.recv(1):
                raise ConnectionError("a server closed its connection")
            pending.remove(connection)
            latencies.append(time.perf_counter() - start_time)
    return latencies[len(latencies) // 2]


def run_client(hosts: list[str], port: int, sample_count: int) -> None:
    *storage, leader, follower = [socket.create_connection((host, port)) for host in hosts]
    for connection in [*storage, leader, follower]:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    latencies_ms = []
    for _ in range(sample_count):
        exponent = random.uniform(math.log(MIN_PAYLOAD_BYTES), math.log(MAX_PAYLOAD_BYTES))
        seconds = send_payload(storage, int(math.exp(exponent)), must_sync=True)
        seconds += send_payload([leader], RECORD_BYTES, must_sync=False)
        seconds += send_payload([follower], RECORD_BYTES, must_sync=True)
        latencies_ms.append(1000 * seconds)
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    percentiles = statistics.quantiles(latencies_ms, n=100)
    print(json.dumps({"p50": round(percentiles[49], 2), "p99": round(percentiles[98], 2)}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, default=7399)
    commands = parser.add_subparsers(dest="command", required=True)
    server = commands.add_parser("serve", help="run on five machines of a trusted network")
    server.add_argument("host", help="the address to bind")
    server.add_argument("path", type=Path, help="a scratch file on the data disk")
    client = commands.add_parser("measure", help="print percentiles in milliseconds")
    client.add_argument("hosts", nargs=5, help="three storage machines and two log machines")
    client.add_argument("--sample-count", type=int, default=1000)
    arguments = parser.parse_args()
    if arguments.command == "serve":
        run_server(arguments.host, arguments.port, arguments.path)
    else:
        run_client(arguments.hosts, arguments.port, arguments.sample_count)


if __name__ == "__main__":
    main()
