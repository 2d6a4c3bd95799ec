#!/usr/bin/env python3
"""Times restarts of the log nodes of a 200 GB file, before and after its compaction.

Build first: cargo build --release -p piecelog-cli -p piecelog-client --bins --example fill_index
"""

import argparse
import os
import shutil
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from measurement.cluster import Cluster

PATH = "/large"
LOG_NODE_COUNT = 3
RESTART_COUNT = 3
# Commits between two restarts, so that each finds another amount of log to replay.
ROUND_WRITE_COUNT = 900_000


def list_log_nodes(cluster: Cluster) -> list[dict[str, Any]]:
    return cluster.list_nodes()[:LOG_NODE_COUNT]


def fill_index(cluster: Cluster, write_count: int) -> None:
    cluster.run_examples("fill_index", [["overwrite", PATH, write_count, 4096]])


def describe_sizes(node: dict[str, Any]) -> str:
    resident_pages = int(Path(f"/proc/{node['pid']}/statm").read_text().split()[1])
    snapshots = Path(node["data_directory"]).rglob("*.snapshot")
    return (
        f"resident {resident_pages * os.sysconf('SC_PAGE_SIZE') / 1e6:.0f} MB, "
        f"snapshot {max(path.stat().st_size for path in snapshots) / 1e6:.0f} MB"
    )


def kill_nodes(nodes: list[dict[str, Any]]) -> None:
    """Also drops their files from the page cache."""
    for node in nodes:
        os.kill(node["pid"], signal.SIGKILL)
    time.sleep(1)
    for node in nodes:
        for path in filter(Path.is_file, Path(node["data_directory"]).rglob("*")):
            with path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_restart(label: str, cluster: Cluster) -> None:
    """Kills all log nodes, so that only a restarted one can answer."""
    expected, nodes = cluster.query_report("stat", PATH), list_log_nodes(cluster)
    sizes = describe_sizes(nodes[0])
    kill_nodes(nodes)
    start_time = time.monotonic()
    with ThreadPoolExecutor() as executor:
        start = executor.submit(cluster.run_command, "up")
        version = cluster.query_report("stat", PATH)["version"]
        seconds = time.monotonic() - start_time
        start.result()
    assert version == expected["version"], f"version {version} differs from {expected}"
    print(f"{label}: version {version}, {sizes}, restart {seconds:.1f} s")


def measure_replacement(cluster: Cluster) -> None:
    node = list_log_nodes(cluster)[-1]
    kill_nodes([node])
    shutil.rmtree(node["data_directory"])
    start_time = time.monotonic()
    cluster.run_command("up")
    while any(
        not group["caught_up_member_count"] == len(group["members"]) == LOG_NODE_COUNT
        for group in cluster.query_report("status")["raft_groups"]
    ):
        time.sleep(0.1)
    seconds = time.monotonic() - start_time
    print(
        f"wiped node: caught up in {seconds:.1f} s, {describe_sizes(list_log_nodes(cluster)[-1])}"
    )


def wait_for_pruning(cluster: Cluster) -> None:
    sizes: list[int] = []
    while len(sizes) < 8 or sizes[-1] != sizes[-8]:
        sizes.append(cluster.query_report("status")["space"]["retained_bytes"])
        time.sleep(1)


def measure_cluster(cluster: Cluster, write_count: int) -> None:
    fill_index(cluster, write_count)
    for _ in range(RESTART_COUNT):
        start_time = time.monotonic()
        fill_index(cluster, ROUND_WRITE_COUNT)
        print(f"{ROUND_WRITE_COUNT / (time.monotonic() - start_time):.0f} commits/s")
        measure_restart("fragmented", cluster)
    measure_replacement(cluster)
    cluster.run_examples("fill_index", [["compact", PATH]], cluster.write_node_access())
    wait_for_pruning(cluster)
    measure_restart("compacted", cluster)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/piecelog")
    parser.add_argument("--write-count", type=int, default=50_000_000)
    parser.add_argument("--directory", type=Path, help="a cluster to keep, or to add writes to")
    arguments = parser.parse_args()

    # Compaction could not read the pieces, which do not exist.
    os.environ["PIECELOG_NODE_SET"] = "limits.compaction_rate=0"
    with tempfile.TemporaryDirectory(prefix="piecelog-restart-") as directory:
        cluster = Cluster(arguments.binary, arguments.directory or Path(directory))
        try:
            cluster.run_command(
                "up", "--nodes=6", f"--log-nodes={LOG_NODE_COUNT}", "--retention=6s"
            )
            measure_cluster(cluster, arguments.write_count)
        finally:
            cluster.run_command("down")


if __name__ == "__main__":
    main()
