#!/usr/bin/env python3
"""Measures what orphans and a paused reader keep on the disks of a new local cluster.

`orphans` kills a writer in mid-transaction as the load starts, and reports when the storage nodes
hold only live pieces. `pin` pauses a `piecelog read` in mid-file until the load has ended and the
file is compacted. Further arguments go to `piecelog bench forecast`.
"""

import argparse
import hashlib
import json
import os
import subprocess
import sys
import time

from measurement.cluster import BENCHMARK_DIRECTORY, Cluster, run_cluster

HOT_FILE = f"{BENCHMARK_DIRECTORY}/file-0"
TRANSACTION_BYTES = 300_000_000
TIMEOUT_SECONDS = 120
# The time after which an idle file of up to 1 GiB is compacted and its garbage is reclaimed.
IDLE_SECONDS = 30
PIN_DELAY_SECONDS = 10


def start_load(cluster: Cluster, options: list[str]) -> subprocess.Popen[bytes]:
    options = [*options, "--keep-files", "--directory", BENCHMARK_DIRECTORY]
    command = cluster.build_client_command("bench", "forecast", *options)
    return subprocess.Popen(command, stdout=subprocess.PIPE)


def finish_load(benchmark: subprocess.Popen[bytes]) -> None:
    report = json.loads(benchmark.communicate()[0])
    if benchmark.returncode != 0:
        sys.exit(f"the benchmark failed: {report['errors']} {report['mismatches']}")
    print(f"{report['writes_per_second']:.0f} writes/s, no error or mismatch")


def kill_writer(cluster: Cluster) -> None:
    cluster.query_json("create", "/killed")
    command = cluster.build_client_command("write", "/killed", "--offset", "0")
    with subprocess.Popen(command, stdin=subprocess.PIPE) as writer:
        assert writer.stdin
        writer.stdin.write(os.urandom(TRANSACTION_BYTES))
        writer.stdin.flush()
        writer.kill()


def measure_orphans(cluster: Cluster, options: list[str]) -> None:
    kill_writer(cluster)
    start_time = time.monotonic()
    finish_load(start_load(cluster, options))
    previous_count = None
    while (second := time.monotonic() - start_time) < TIMEOUT_SECONDS:
        sample = cluster.collect_counters()
        count = sample["piece_count"] - sample["live_piece_count"]
        if count != previous_count:
            size = (sample["piece_bytes"] - sample["live_piece_bytes"]) / 1e6
            print(f"second {second:.0f}: {count:.0f} unreferenced pieces per node, {size:.0f} MB")
        if count == previous_count == 0:
            return
        previous_count = count
        time.sleep(1)
    sys.exit(f"unreferenced pieces remain after {TIMEOUT_SECONDS} s")


def measure_pin(cluster: Cluster, options: list[str]) -> None:
    def print_space(label: str) -> None:
        sample, usage = cluster.collect_counters(), cluster.query_json("status")["data_usage"]
        sizes = {key: sample[key] for key in ["piece_bytes", "used_bytes"]}
        sizes |= {key: usage[key] for key in ["visible_bytes", "pinned_bytes"]}
        print(label, ", ".join(f"{key} {size / 1e6:.0f} MB" for key, size in sizes.items()))

    with start_load(cluster, options) as benchmark:
        time.sleep(PIN_DELAY_SECONDS)
        status = cluster.query_json("stat", HOT_FILE)
        command = cluster.build_client_command("read", f"{HOT_FILE}@{status['version']}")
        command.remove("--json")
        with subprocess.Popen(command, stdout=subprocess.PIPE) as reader:
            assert reader.stdout
            actual = hashlib.sha256(reader.stdout.read(status["size"] // 2))
            expected = hashlib.sha256(subprocess.check_output(command))
            finish_load(benchmark)
            time.sleep(IDLE_SECONDS)
            print_space("with the paused reader:")
            actual.update(reader.stdout.read())
    if reader.returncode != 0 or actual.digest() != expected.digest():
        sys.exit(f"the paused reader failed or read other bytes; exit code {reader.returncode}")
    time.sleep(5)
    print_space("after it has read exact bytes:")


def main() -> None:
    measurements = {"orphans": measure_orphans, "pin": measure_pin}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/piecelog")
    parser.add_argument("--cluster", default="", help="arguments of `piecelog cluster up`")
    parser.add_argument("measurement", choices=measurements)
    arguments, options = parser.parse_known_args()
    with run_cluster(arguments.binary, arguments.cluster) as cluster:
        measurements[arguments.measurement](cluster, options)


if __name__ == "__main__":
    main()
