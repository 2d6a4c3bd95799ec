#!/usr/bin/env python3
"""Measures the commit rate of a 200 GB file beside sealed files in the same log group.

The processes are real, but the commits name pieces that do not exist.
Build first: cargo build --release -p piecelog-cli -p piecelog-client --bins --examples
"""

import argparse
import os
import time

from measurement.cluster import Cluster, measure_cpu_seconds, measure_resident_bytes, run_cluster

LOG_NODE_COUNT = 3
WRITER_PROCESS_COUNT = 4
WRITE_BYTES = 40_000
RUN_COUNT = 3
# `fill_index archive` writes files of 50 GB.
ARCHIVE_FILES_PER_TB = 20
TB_PER_STEP = 5
OPTIONS = f"--nodes=6 --log-nodes={LOG_NODE_COUNT} --retention=2s --history-size=0"


def measure_commits(label: str, cluster: Cluster, commit_count: int) -> None:
    process_ids = [node["pid"] for node in cluster.list_nodes()[:LOG_NODE_COUNT]]
    start_seconds, start_time = sum(map(measure_cpu_seconds, process_ids)), time.monotonic()
    arguments = ["overwrite", "/hot", commit_count // WRITER_PROCESS_COUNT, WRITE_BYTES]
    cluster.run_examples("fill_index", [arguments] * WRITER_PROCESS_COUNT)
    rate = commit_count / (time.monotonic() - start_time)
    cpu_seconds = sum(map(measure_cpu_seconds, process_ids)) - start_seconds
    print(
        f"{label}: {rate:.0f} commits/s, each {cpu_seconds / commit_count * 1e6:.1f} µs of CPU in",
        f"all log nodes; {max(map(measure_resident_bytes, process_ids)) / 1e6:.0f} MB resident",
    )


def build_archive(cluster: Cluster, terabytes: int) -> None:
    start_time = time.monotonic()
    for sealed_terabytes in range(0, terabytes, TB_PER_STEP):
        file_count = TB_PER_STEP * ARCHIVE_FILES_PER_TB
        cluster.run_examples("fill_index", [["archive", f"/cold/{sealed_terabytes}", file_count]])
        wait_for_sealing(cluster, sealed_terabytes)
    wait_for_sealing(cluster, terabytes)
    sizes = [round(log["sealed_bytes"] / 1e12, 1) for log in cluster.list_log_statuses()]
    print(f"sealed in {time.monotonic() - start_time:.0f} s; TB in each log group: {sizes}")


def wait_for_sealing(cluster: Cluster, terabytes: int) -> None:
    while sum(log["sealed_bytes"] for log in cluster.list_log_statuses()) < terabytes * 1e12:
        time.sleep(0.5)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/piecelog")
    parser.add_argument("--sealed-terabytes", type=int, default=100)
    parser.add_argument("--log-groups", type=int, default=1)
    parser.add_argument("--commit-count", type=int, default=3_000_000, help="of each run")
    arguments = parser.parse_args()

    # Compaction could not read the pieces.
    os.environ["PIECELOG_NODE_SET"] = (
        f"limits.compaction_rate=0;initial_settings.log_group_count={arguments.log_groups}"
    )
    with run_cluster(arguments.binary, OPTIONS) as cluster:
        cluster.query_report("settings", "--seal-after=1s")
        build_archive(cluster, arguments.sealed_terabytes)
        cluster.query_report("settings", "--seal-after=30m")
        measure_commits("prefill", cluster, 3 * arguments.commit_count)
        for _ in range(RUN_COUNT):
            measure_commits("overwrite", cluster, arguments.commit_count)


if __name__ == "__main__":
    main()
