#!/usr/bin/env python3
"""Measures a cluster in two halls and a third site, each in a network namespace. It needs root.

`traffic` reports the write latency, the bytes on disk and the bytes between the halls. `outage` cuts
the hall of the root leader off, and restores it. It reports the longest write of the load in the
other hall, and checks histories that are recorded in both. `sealed` reports the space of the files
of the load once they are sealed. The result is one line of JSON.
"""

import argparse
import collections
import contextlib
import fcntl
import itertools
import json
import multiprocessing
import os
import select
import signal
import struct
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

SITES = ["hall-a", "hall-b", "site-c"]
MTU_BYTES = 60000
TUNSETIFF = 0x400454CA
IFF_TUN, IFF_NO_PI = 0x1, 0x1000
WAIT_TIMEOUT_SECONDS = 180
# Stores reclaim dead data and return its space within this time after the last write.
RECLAMATION_SECONDS = 15


def run_shell(commands: str) -> None:
    subprocess.run(["sh", "-ec", commands], check=True)


def get_address(site: str) -> str:
    return f"10.77.0.{SITES.index(site) + 1}"


def open_tunnel(name: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name.encode(), IFF_TUN | IFF_NO_PI))
    return descriptor


def forward_packets(source: int, target: int, delay_seconds: float) -> None:
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout = max(0, packets[0][0] - time.monotonic()) if packets else None
        if select.select([source], [], [], timeout)[0]:
            packets.append((time.monotonic() + delay_seconds, os.read(source, MTU_BYTES)))
        while packets and packets[0][0] <= time.monotonic():
            # The write fails until the device is up.
            with contextlib.suppress(OSError):
                os.write(target, packets.popleft()[1])


def create_network(round_trip_ms: float) -> None:
    """Connects each pair of sites. The device `a.b` leads from site `a` to site `b`."""
    run_shell("mkdir -p /run/netns; mount -t tmpfs none /run/netns")
    for site in SITES:
        run_shell(f"ip netns add {site}; ip -n {site} link set lo up")
        run_shell(f"ip -n {site} address add {get_address(site)}/32 dev lo")
    for first, second in itertools.combinations(SITES, 2):
        if round_trip_ms:
            tunnels = [open_tunnel(f"{first}.{second}"), open_tunnel(f"{second}.{first}")]
            for ends in itertools.permutations(tunnels):
                arguments = (*ends, round_trip_ms / 2000)
                context = multiprocessing.get_context("fork")
                context.Process(target=forward_packets, args=arguments, daemon=True).start()
        else:
            run_shell(f"ip link add {first}.{second} type veth peer name {second}.{first}")
    for site, other in itertools.permutations(SITES, 2):
        device = f"{site}.{other}"
        run_shell(f"ip link set {device} netns {site} mtu {MTU_BYTES} txqueuelen 10000 up")
        run_shell(f"ip -n {site} route add {get_address(other)} dev {device} metric 2")


def set_site_blocked(site: str, is_blocked: bool) -> None:
    """Drops the packets that `site` sends. Other sites see neither an error nor a closed port."""
    action = "add" if is_blocked else "delete"
    others = [get_address(other) for other in SITES if other != site]
    commands = "".join(f"route {action} blackhole {other} metric 1\n" for other in others)
    subprocess.run(["ip", "-n", site, "-batch", "-"], input=commands, text=True, check=True)


def count_link_bytes() -> int:
    """Returns the bytes that have crossed the link between the halls, in both directions."""
    command = ["ip", "-n", SITES[0], "-json", "-stats", "link", "show", ".".join(SITES[:2])]
    counters = json.loads(subprocess.check_output(command))[0]["stats64"]
    return int(counters["rx"]["bytes"] + counters["tx"]["bytes"])


def wait_until(condition: Callable[[], object]) -> float:
    """Returns the seconds until `condition` was true."""
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() > start_time + WAIT_TIMEOUT_SECONDS:
            raise TimeoutError(f"the condition is false after {WAIT_TIMEOUT_SECONDS} s")
        time.sleep(0.2)
    return time.monotonic() - start_time


class Cluster:
    def __init__(self, binary: Path, directory: Path, stack: contextlib.ExitStack) -> None:
        self.binary, self.directory, self.stack = binary, directory, stack
        self.client_site = SITES[0]

    def start_process(self, site: str, *command: object, **options: Any) -> "subprocess.Popen[str]":
        environment = os.environ | {"PIECELOG_CONFIG": str(self.directory / f"{site}.toml")}
        arguments = ["nsenter", f"--net=/run/netns/{site}", *map(str, command)]
        process = subprocess.Popen(arguments, env=environment, text=True, **options)
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def start_client(self, arguments: str) -> "subprocess.Popen[str]":
        command = [self.binary, *arguments.split(), "--json"]
        return self.start_process(
            self.client_site, *command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
        )

    def query_json(self, arguments: str) -> Any:
        return json.loads(self.start_client(arguments).communicate()[0] or "{}")

    def get_status(self) -> Any:
        return self.query_json("status --brief --timeout 2s")

    def is_healthy(self) -> bool:
        status = self.get_status()
        return bool(status.get("health") == "healthy" and status["repair_backlog_count"] == 0)

    def sum_storage_counter(self, key: str, site: str | None = None) -> int:
        nodes = [node for node in self.get_status()["nodes"] if site in (None, node["site"])]
        return sum(node["storage"][key] for node in nodes if node["storage"])

    def start_nodes(self, arguments: argparse.Namespace) -> None:
        storage_sites = SITES if arguments.layout == "three-sites" else SITES[:2]
        nodes = [(site, "log") for site in (SITES + SITES[:2])[: arguments.log_replicas]]
        nodes += [(site, "storage") for site in storage_sites] * arguments.storage_nodes
        command = [self.binary, "init", "--dir", self.directory, *arguments.init_options.split()]
        command += [f"--log-replicas={arguments.log_replicas}", "--seal-after=1h"]
        for index, (site, role) in enumerate(nodes):
            keys = f"name=node-{index},role={role},data={self.directory}/data-{index}"
            keys += "" if arguments.layout == "no-sites" else f",site={site}"
            command += ["--node", f"{get_address(site)}:{7400 + index},{keys}"]
        subprocess.run(list(map(str, command)), check=True, capture_output=True)
        config = (self.directory / "client.toml").read_text()
        for site in SITES:
            (self.directory / f"{site}.toml").write_text(f'site = "{site}"\n{config}')
        for index, (site, _) in enumerate(nodes):
            path = self.directory / f"nodes/node-{index}.toml"
            with (
                (arguments.log_directory or self.directory)
                .joinpath(f"{index}.log")
                .open("w") as log
            ):
                options = ["--new-cluster", f"--threads={arguments.threads}"]
                self.start_process(site, self.binary, "node", "run", path, *options, stderr=log)
        wait_until(self.is_healthy)


@contextlib.contextmanager
def run_cluster(arguments: argparse.Namespace) -> Iterator[Cluster]:
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="piecelog-sites-"))
        cluster = Cluster(arguments.binary, Path(directory), stack)
        cluster.start_nodes(arguments)
        yield cluster


def summarize_report(report: Any) -> dict[str, Any]:
    keys = ["writes_per_second", "write_latency_ms", "error_count", "mismatch_count"]
    return {key: report[key] for key in [*keys, "read_latency_ms"]}


def measure_traffic(cluster: Cluster, bench_options: str) -> dict[str, Any]:
    start_bytes = count_link_bytes()
    options = "--readers 0 --warmup 0s --orphan-rate 0 --read-back-duration 0s --keep-files"
    report = cluster.query_json(f"bench forecast {options} --directory /load {bench_options}")
    wait_until(cluster.is_healthy)
    written_bytes = sum(second["write_bytes"] for second in report["time_series"])
    link_bytes = count_link_bytes()
    stored_bytes = cluster.sum_storage_counter("put_bytes")
    read_bytes = cluster.query_json(f"get /load/file-0 {cluster.directory}/copy")["size"]
    return summarize_report(report) | {
        "stored_per_written_byte": round(stored_bytes / written_bytes, 2),
        "link_per_written_byte": round((link_bytes - start_bytes) / written_bytes, 2),
        "link_bytes_of_read": count_link_bytes() - link_bytes,
        "read_bytes": read_bytes,
    }


def measure_sealed_space(cluster: Cluster, bench_options: str) -> dict[str, Any]:
    options = "--prefill --readers 0 --keep-files --directory /load"
    report = cluster.query_json(f"bench forecast {options} {bench_options}")
    file_bytes = sum(entry["size"] for entry in cluster.query_json("ls -l /load"))
    cluster.query_json("settings --seal-after 1s --retention 0s --history-size 0")

    def is_sealed() -> bool:
        status = cluster.get_status()
        return bool(status["sealed_bytes"] >= file_bytes and status["seal_backlog_bytes"] == 0)

    wait_until(is_sealed)
    time.sleep(RECLAMATION_SECONDS)
    space = cluster.get_status()["space"]
    return summarize_report(report) | {
        "file_bytes": file_bytes,
        "stored_per_unique_byte": round(space["stored_bytes"] / space["unique_bytes"], 4),
        "stored_per_file_byte": round(space["stored_bytes"] / file_bytes, 4),
        "used_per_file_byte": round(space["used_bytes"] / file_bytes, 4),
    }


def measure_outage(cluster: Cluster, arguments: argparse.Namespace) -> dict[str, Any]:
    bench_options, seconds, peak_rate = arguments.bench_options, arguments.outage_seconds, None
    faults = cluster.binary.with_name("piecelog-faults")
    status = cluster.get_status()
    leader = status["raft_groups"][0]["leader"]
    lost_site = next(node["site"] for node in status["nodes"] if node["name"] == leader)
    cluster.client_site = next(site for site in SITES if site != lost_site)
    if arguments.peak_share:
        report = cluster.query_json(f"bench forecast --rate 0 --warmup 3s {bench_options}")
        peak_rate = round(report["writes_per_second"])
        bench_options += f" --rate {round(arguments.peak_share * peak_rate)}"
        wait_until(cluster.is_healthy)
    sites = [lost_site, cluster.client_site]
    histories = [cluster.directory / f"{site}.jsonl" for site in sites]
    recorders = [
        cluster.start_process(site, faults, "record", f"--clock={clock}", path, stdout=sys.stderr)
        for clock, (site, path) in enumerate(zip(sites, histories, strict=True))
    ]
    bench = cluster.start_client(f"bench forecast --duration {seconds + 12}s {bench_options}")
    time.sleep(5)
    set_site_blocked(lost_site, is_blocked=True)
    histories.append(cluster.directory / "isolation.jsonl")
    with histories[-1].open("w") as output:
        command = [faults, "record-isolation", "--clock=0", f"--duration={seconds}s"]
        subprocess.run(list(map(str, command)), stdout=output, check=True)
    set_site_blocked(lost_site, is_blocked=False)
    recovery_seconds = wait_until(lambda: cluster.get_status()["health"] == "healthy")
    report = json.loads(bench.communicate()[0])
    for recorder in recorders:
        recorder.send_signal(signal.SIGTERM)
        recorder.wait()
    command = [faults, "verify", "--clock-skew=100us", *histories]
    verification = cluster.start_process(cluster.client_site, *command, stdout=sys.stderr)
    return summarize_report(report) | {
        "peak_writes_per_second": peak_rate,
        "longest_write_ms_by_second": [
            round(second["write_latency_ms"]["max"]) for second in report["time_series"]
        ],
        "recovery_seconds": round(recovery_seconds, 1),
        "stored_bytes": [cluster.sum_storage_counter("put_bytes", site) for site in sites],
        "repaired_bytes": cluster.sum_storage_counter("repaired_bytes", lost_site),
        "is_history_valid": verification.wait() == 0,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("measurement", choices=["traffic", "sealed", "outage"])
    parser.add_argument("--binary", type=Path, default=Path("target/release/piecelog").absolute())
    parser.add_argument("--layout", choices=["two-halls", "three-sites", "no-sites"])
    parser.add_argument("--storage-nodes", type=int, default=3, help="in each storage site")
    parser.add_argument("--log-replicas", type=int, default=3)
    parser.add_argument("--threads", type=int, default=2, help="of each node")
    parser.add_argument("--round-trip-ms", type=float, default=0, help="between any two sites")
    parser.add_argument("--outage-seconds", type=int, default=4)
    parser.add_argument("--peak-share", type=float, help="of an outage's load, instead of a --rate")
    parser.add_argument("--init-options", default="")
    parser.add_argument("--bench-options", default="--rate 1000 --clients 32 --processes 2")
    parser.add_argument("--log-directory", type=Path, help="keeps the logs of the nodes")
    parser.add_argument("--is-unshared", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.is_unshared:
        command = ["unshare", "--net", "--mount", sys.executable, *sys.argv, "--is-unshared"]
        os.execvp(command[0], command)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    create_network(arguments.round_trip_ms)
    with run_cluster(arguments) as cluster:
        if arguments.measurement == "traffic":
            result = measure_traffic(cluster, arguments.bench_options)
        elif arguments.measurement == "sealed":
            result = measure_sealed_space(cluster, arguments.bench_options)
        else:
            result = measure_outage(cluster, arguments)
    print(json.dumps(result))
    sys.exit(
        result["error_count"] + result["mismatch_count"] > 0
        or not result.get("is_history_valid", True)
    )


if __name__ == "__main__":
    main()
