"""Reads the counters of one machine, of its nodes and of a benchmark's files."""

import contextlib
import fcntl
import json
import os
import re
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .cluster import Cluster, list_files, measure_resident_bytes

# Each sample has its Unix time under the key "time".
Sample = dict[str, float]
Report = dict[str, Any]
SAMPLE_INTERVAL_SECONDS = 0.5
# The prefix of the keys for the bytes that the piece stores wrote, by cause.
CAUSE_PREFIX = "cause_"
WRITTEN_METRIC = re.compile(
    r'^piecelog_storage_written_bytes_total(?:{cause="(\w+)"})? (\S+)', re.MULTILINE
)
SECTOR_BYTES = 512
SIOCGIFADDR = 0x8915
DIRECT_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass
class NodeProcess:
    process_id: int
    data_directory: Path
    metrics_address: str
    is_log_only: bool = False


def sample_nodes(nodes: list[NodeProcess]) -> Sample:
    """Returns the totals of `nodes`, whose data directories must share one block device."""
    sample = defaultdict(float, sample_device(nodes[0].data_directory), time=time.time())
    for node in nodes:
        cpu_seconds = measure_cpu_seconds(node.process_id)
        sample["cpu_seconds"] += cpu_seconds
        sample["log_cpu_seconds"] += cpu_seconds if node.is_log_only else 0
        sample["resident_bytes"] += measure_resident_bytes(node.process_id)
    # The requests follow, because they are slow under load and would delay the readings above.
    for node in nodes:
        with DIRECT_OPENER.open(f"http://{node.metrics_address}/metrics", timeout=60) as response:
            for cause, value in WRITTEN_METRIC.findall(response.read().decode()):
                sample["store_bytes"] += float(value)
                if cause:
                    sample[CAUSE_PREFIX + cause] += float(value)
        for path in list_files(node.data_directory):
            with contextlib.suppress(FileNotFoundError):
                sample["allocated_bytes"] += path.stat().st_blocks * SECTOR_BYTES
    return dict(sample)


def sample_local_cluster(cluster: Cluster) -> Sample:
    nodes = [
        NodeProcess(
            node["pid"],
            Path(node["data_directory"]),
            node["metrics_address"],
            is_log_only=not node["roles"]["storage"],
        )
        for node in cluster.list_nodes()
    ]
    return {"steal_seconds": measure_steal_seconds()} | sample_nodes(nodes)


def sample_device(directory: Path) -> Sample:
    """Returns the writes to the block device of `directory`. A tmpfs has none."""
    device = directory.stat().st_dev
    path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
    if not path.exists():
        return {}
    fields = path.read_text().split()
    return {"device_write_count": int(fields[4]), "device_bytes": int(fields[6]) * SECTOR_BYTES}


def measure_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def sample_benchmark(process_id: int) -> Sample:
    """Returns the CPU time of a benchmark and its workers, or nothing once one of them has ended."""
    try:
        children = Path(f"/proc/{process_id}/task/{process_id}/children").read_text().split()
        seconds = sum(map(measure_cpu_seconds, [process_id, *map(int, children)]))
    except OSError:
        return {}
    return {"benchmark_cpu_seconds": seconds}


def measure_steal_seconds() -> float:
    """Returns the time for which the hypervisor has withheld the machine's average core."""
    tick_count = int(Path("/proc/stat").read_text().split()[8])
    return tick_count / os.sysconf("SC_CLK_TCK") / os.sysconf("SC_NPROCESSORS_ONLN")


def sample_machine(interface: str) -> Sample:
    """Returns the bytes sent on `interface`, and the busy time of the machine's average core."""
    user, nice, system, _, _, *others = map(int, Path("/proc/stat").read_text().split()[1:9])
    tick_rate = os.sysconf("SC_CLK_TCK") * os.sysconf("SC_NPROCESSORS_ONLN")
    return {
        "time": time.time(),
        "sent_bytes": int(Path(f"/sys/class/net/{interface}/statistics/tx_bytes").read_text()),
        "busy_seconds": (user + nice + system + sum(others)) / tick_rate,
    }


def find_interface(host: str, port: int) -> str:
    """Returns the network interface from whose IPv4 address this machine reaches `host`."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        # This selects a route and sends nothing.
        probe.connect((host, port))
        address = socket.inet_aton(probe.getsockname()[0])
        for _, name in socket.if_nameindex():
            with contextlib.suppress(OSError):
                if (
                    fcntl.ioctl(probe, SIOCGIFADDR, name.encode().ljust(40, b"\0"))[20:24]
                    == address
                ):
                    return name
    raise LookupError(f"no interface has a route to {host}")


def sample_files(cluster: Cluster, directory: str) -> Sample:
    """Returns the total size and the superseded, retained versions of the files in `directory`."""
    files = cluster.query_json("ls", directory)
    if not files:
        return {}
    counts = [file["version"] - file["oldest_contiguous_version"] for file in files]
    return {"file_bytes": sum(file["size"] for file in files), "version_count": sum(counts)}


def run_benchmark(
    command: list[str], take_sample: Callable[[], Sample]
) -> tuple[Report, list[Sample]]:
    """Runs a `piecelog bench` command, with samples from before its start until after its end."""
    samples = [take_sample()]
    with tempfile.TemporaryFile() as output:
        with subprocess.Popen(command, stdout=output) as benchmark:
            try:
                while benchmark.poll() is None:
                    time.sleep(SAMPLE_INTERVAL_SECONDS)
                    samples.append(sample_benchmark(benchmark.pid) | take_sample())
            finally:
                benchmark.kill()
        output.seek(0)
        report = json.loads(output.read() or "{}")
    if "write_count" not in report:
        raise RuntimeError(f"the benchmark exited with code {benchmark.returncode}: {report}")
    return report, samples
