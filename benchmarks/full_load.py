#!/usr/bin/env python3
"""Runs the whole forecast cycle on separate machines. benchmarks/README.md lists the steps.

Three jobs share the client machines: steady writers with their readers, periodic output steps, and
a checkpoint with a fenced restart. `scoreboard.py package` and `node` provide the cluster.
"""

import argparse
import json
import mmap
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measurement import time_series
from measurement.cluster import split_options
from measurement.machines import find_cluster_interface, open_package
from measurement.sampling import read_memory_bytes, sample_machine

JOB_NAMES = ["forecast", "step", "checkpoint"]
WARMUP_SECONDS = 30
STEP_INTERVAL_SECONDS = 60
CLIENT_SAMPLE_INTERVAL_SECONDS = 5


def build_workloads(arguments: argparse.Namespace) -> dict[str, str]:
    """Returns the options of each job. Rates and sizes scale together, so durations do not."""
    scale, duration = arguments.scale, arguments.seconds
    rank_columns = max(1, round(80 * scale))
    return {
        "forecast": f"--rate {50_000 * scale:.0f} --clients {12_000 * scale:.0f} --processes 1024"
        f" --files 3 --file-size {50e9 * scale:.0f} --prefill --readers 3"
        f" --scan-rate {285e6 * scale:.0f} --dashboards {max(3, 39 * scale):.0f} --dashboard-rate 2"
        f" --warmup {WARMUP_SECONDS}s --duration {duration}s"
        f" --reader-machines {arguments.reader_machines} {arguments.forecast_options}",
        "step": f"--ranks {rank_columns}x50 --grid {90 * rank_columns}x3600x1 --readers 1"
        f" --interval {STEP_INTERVAL_SECONDS}s --steps {max(1, duration // STEP_INTERVAL_SECONDS)}",
        "checkpoint": f"--clients {max(1, 600 * scale):.0f} --write-size 4MiB --cycles 1",
    }


def run_load(arguments: argparse.Namespace) -> int:
    """Runs this client machine's share of the jobs, and stores their records in the cluster."""
    cluster, interface = open_package(arguments.package), find_cluster_interface(arguments.package)
    index, workloads = arguments.machine_index, build_workloads(arguments)
    writer_machine_count = arguments.machine_count - arguments.reader_machines
    output = arguments.output / arguments.name
    output.mkdir(parents=True, exist_ok=True)
    load_started = threading.Event()

    def run_job(job: str, machine_count: int, delay_seconds: float | None) -> int:
        if delay_seconds is not None:
            load_started.wait()
            time.sleep(delay_seconds)
        command = cluster.build_client_command(
            *split_options(f"bench {job} {workloads[job]}"),
            *["--machine-index", str(index), "--machine-count", str(machine_count)],
            *["--directory", f"/{arguments.name}/{job}", "--record", f"{record_directory}/{job}"],
            *["--read-back-duration", "0s", "--min-relay-nodes", "0"],
        )
        with (
            (output / f"{index}.{job}.json").open("w") as report,
            subprocess.Popen(command, stdout=report, stderr=subprocess.PIPE, text=True) as process,
        ):
            for line in process.stderr or []:
                print(f"{time.time():.1f} {job}: {line}", end="", flush=True)
                if line.startswith("the load has started"):
                    load_started.set()
        load_started.set()
        return process.returncode

    with tempfile.TemporaryDirectory() as record_directory, ThreadPoolExecutor() as executor:
        jobs = [executor.submit(run_job, "forecast", arguments.machine_count, None)]
        if index < writer_machine_count:
            delays = {"step": 0, "checkpoint": WARMUP_SECONDS + arguments.checkpoint_second}
            jobs += [
                executor.submit(run_job, job, writer_machine_count, delays[job]) for job in delays
            ]
        with (output / f"{index}.client.jsonl").open("w") as samples:
            while not all(job.done() for job in jobs):
                print(json.dumps(sample_machine(interface)), file=samples, flush=True)
                time.sleep(CLIENT_SAMPLE_INTERVAL_SECONDS)
        for path in Path(record_directory).iterdir():
            destination = f"/{arguments.name}/records/{path.name}/{index}"
            subprocess.run(cluster.build_client_command("put", str(path), destination), check=True)
    return int(any(job.result() for job in jobs))


def merge_records(arguments: argparse.Namespace) -> int:
    """Fetches and verifies the records of all machines, and writes each job's report to OUTPUT."""
    cluster, output = open_package(arguments.package), arguments.output / arguments.name
    output.mkdir(parents=True, exist_ok=True)

    def fetch_records(job: str) -> list[str]:
        source, paths = f"/{arguments.name}/records/{job}", []
        listing = json.loads(subprocess.check_output(cluster.build_client_command("ls", source)))
        for index in range(len(listing)):
            paths.append(f"{record_directory}/{job}-{index}")
            command = cluster.build_client_command("get", f"{source}/{index}", paths[-1])
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return paths

    def verify_records(job: str, paths: list[str]) -> int:
        with (output / f"{job}.report.json").open("w") as report:
            command = [cluster.binary, "bench", "merge", "--json", *paths]
            return subprocess.run(command, check=False, stdout=report).returncode

    with tempfile.TemporaryDirectory() as record_directory, ThreadPoolExecutor() as executor:
        records = list(executor.map(fetch_records, JOB_NAMES))
        print("the records are fetched, so the cluster may be stopped", flush=True)
        return int(any(list(executor.map(verify_records, JOB_NAMES, records))))


def limit_cache(arguments: argparse.Namespace) -> int:
    """Occupies all available memory except GIGABYTES until SIGTERM. Swap must be off."""
    length = read_memory_bytes("MemAvailable") - int(arguments.gigabytes * 1e9)
    with mmap.mmap(-1, length, mmap.MAP_PRIVATE | mmap.MAP_POPULATE):
        print(f"{length} bytes are occupied", flush=True)
        signal.pause()
    return 0


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    functions = {
        "limit-cache": limit_cache,
        "load": run_load,
        "merge": merge_records,
        "report": time_series.print_report,
    }
    for name, run in functions.items():
        commands.add_parser(name, help=run.__doc__, description=run.__doc__).set_defaults(run=run)
    cache, load, merge, report = commands.choices.values()
    cache.add_argument("gigabytes", type=float, help="for the node and the page cache together")
    for command in [load, merge]:
        command.add_argument("package", type=Path, help="as given to `scoreboard.py package`")
        command.add_argument("output", type=Path)
    for command in [load, merge, report]:
        command.add_argument("name", help="the same on all machines, and new for each run")
    load.add_argument("machine_index", type=int)
    load.add_argument("machine_count", type=int)
    load.add_argument("--reader-machines", type=int, default=3, help="the last ones; default: 3")
    load.add_argument("--scale", type=float, default=1, help="the fraction of the full load")
    load.add_argument("--seconds", type=int, default=900, help="of the measurement; default: 900")
    load.add_argument("--checkpoint-second", type=int, default=120, help="default: 120")
    load.add_argument("--forecast-options", default="", help="replace any of that job's")
    report.add_argument("directories", nargs="+", type=Path, help="searched recursively")
    report.add_argument(
        "--split", nargs="+", type=int, metavar="SECOND", help="the rows' bounds; default: each 30"
    )
    return parser


if __name__ == "__main__":
    parsed_arguments = create_parser().parse_args()
    sys.exit(parsed_arguments.run(parsed_arguments))
