#!/usr/bin/env python3
"""Times the start of a storage node that has the generated metadata of many full volumes.

470,000 volumes describe 31 TB and take 6 GB. The other storage nodes stay down, because they would
try to copy the pieces. It needs root, to drop the caches of the kernel before each cold start.
Build first: cargo build --release -p piecelog-cli -p piecelog-storage --bins --examples
"""

import argparse
import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path
from typing import Any

from measurement.cluster import (
    fetch_metrics,
    measure_cpu_seconds,
    measure_resident_bytes,
    run_cluster,
)

LOG_NODE_COUNT = 3
PIECES_PER_VOLUME = 63


def has_pieces(node: dict[str, Any], piece_count: int) -> bool:
    with contextlib.suppress(OSError):
        return f"piecelog_storage_pieces {piece_count}" in fetch_metrics(node).splitlines()
    return False


def measure_start(binary: str, node: dict[str, Any], piece_count: int, is_cold: bool) -> None:
    if is_cold:
        os.sync()
        Path("/proc/sys/vm/drop_caches").write_text("3")
    command, start_time = [binary, "node", "run", node["config_file"]], time.monotonic()
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
        try:
            while not has_pieces(node, piece_count):
                if process.poll() is not None:
                    raise RuntimeError(f"{command} ended with the exit code {process.returncode}")
                time.sleep(0.1)
            print(
                f"{binary}, {'cold' if is_cold else 'cached'}:",
                f"{time.monotonic() - start_time:.1f} s,",
                f"{measure_cpu_seconds(process.pid):.1f} CPU s,",
                f"{measure_resident_bytes(process.pid) / 1e6:.0f} MB",
            )
        finally:
            process.kill()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", nargs="+", help="the builds that take turns in starting")
    parser.add_argument("--volume-count", type=int, default=470_000)
    parser.add_argument("--cold-runs", type=int, default=3)
    arguments = parser.parse_args()

    options = f"--nodes=6 --log-nodes={LOG_NODE_COUNT} --replacement-timeout=1h"
    with run_cluster(arguments.binaries[0], options) as cluster:
        for node in cluster.list_nodes()[LOG_NODE_COUNT:]:
            os.kill(node["pid"], signal.SIGKILL)
        directory, volume_count = Path(node["data_directory"], "pieces"), arguments.volume_count
        cluster.run_examples("generate_volumes", [[directory, volume_count]])
        for is_cold in [False] + [True] * arguments.cold_runs:
            for binary in arguments.binaries:
                measure_start(binary, node, volume_count * PIECES_PER_VOLUME, is_cold)


if __name__ == "__main__":
    main()
