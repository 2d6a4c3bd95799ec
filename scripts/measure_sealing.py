#!/usr/bin/env python3
"""Runs `piecelog bench archive` on a new local cluster, and samples its memory and disk usage.

Further options go to the benchmark.
Example: measure_sealing.py target/release/piecelog --seal-after 5s --rate 2000 --cycles 30
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

LOG_NODE_COUNT = 3


def read_resident_bytes(pid: int) -> int:
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return next(int(line.split()[1]) * 1024 for line in lines if line.startswith("RssAnon:"))


def format_sample(status: dict[str, Any], pids: list[int]) -> str:
    logs = [group["log"] for group in status["raft_groups"] if group["log"]]
    sizes = {
        "sealed": status["sealed_bytes"],
        "backlog": status["seal_backlog_bytes"],
        "disks": status["space"]["used_bytes"],
        "index": sum(log["charged_index_bytes"] for log in logs),
        "log": max(map(read_resident_bytes, pids[:LOG_NODE_COUNT])),
        "storage": max(map(read_resident_bytes, pids[LOG_NODE_COUNT:])),
    }
    piece_count = sum(log["live_piece_count"] for log in logs)
    megabytes = " ".join(f"{name}={size / 1e6:.1f}" for name, size in sizes.items())
    return f"pieces={piece_count} MB: {megabytes}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("binary")
    parser.add_argument("--seal-after", default="5s")
    parser.add_argument("--nodes", default="9", help="of which three have only the log role")
    parser.add_argument("--interval", type=float, default=10, help="seconds between samples")
    arguments, bench_options = parser.parse_known_args()
    with tempfile.TemporaryDirectory(prefix="piecelog-sealing-") as directory:
        cluster = [arguments.binary, "cluster"]
        options = ["--nodes", arguments.nodes, "--log-nodes", str(LOG_NODE_COUNT)]
        options += ["--retention=2s", "--history-size=0", "--seal-after", arguments.seal_after]
        subprocess.run([*cluster, "up", "--dir", directory, *options], check=True)
        try:
            nodes = json.loads(Path(directory, "cluster.json").read_text())["nodes"]
            client = [arguments.binary, "--config", f"{directory}/client.toml", "--json"]
            with tempfile.TemporaryFile() as output:
                command = [*client, "bench", "archive", *bench_options]
                bench, start_time = subprocess.Popen(command, stdout=output), time.monotonic()
                while True:
                    try:
                        bench.wait(arguments.interval)
                        break
                    except subprocess.TimeoutExpired:
                        status = subprocess.run(
                            [*client, "status"], stdout=subprocess.PIPE, check=False
                        )
                    sample = format_sample(json.loads(status.stdout), [n["pid"] for n in nodes])
                    print(f"{time.monotonic() - start_time:.0f} s: {sample}", flush=True)
                output.seek(0)
                report = json.load(output)
        finally:
            subprocess.run([*cluster, "down", "--dir", directory], check=True)
    latency = report["write_latency_ms"]
    print(
        f"{report['writes_per_second']:.0f} writes/s, p50 {latency['p50']} ms, p99 {latency['p99']} "
        f"ms, {report['error_count']} errors, {report['mismatch_count']} mismatches"
    )


if __name__ == "__main__":
    main()
