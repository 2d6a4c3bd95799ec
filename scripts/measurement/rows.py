"""The rows of the scoreboard that run on one machine, each on a new local cluster."""

import json
import random
import subprocess
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from .cluster import BENCHMARK_DIRECTORY, Cluster, split_options
from .figures import (
    Figures,
    Window,
    compute_write_cost,
    count_failures,
    describe_report,
    describe_steady_load,
    format_tables,
)
from .sampling import (
    SAMPLE_INTERVAL_SECONDS,
    Report,
    Sample,
    run_benchmark,
    sample_files,
    sample_local_cluster,
)

MIB = 2**20
MAX_P99_MS = 10
QUIET_TIMEOUT_SECONDS = 600
OVERWRITTEN_FILE_MIB, OVERWRITE_COUNT, OVERWRITE_BYTES = 200, 200, 4096
WRITTEN_ONCE_FILE_COUNT, WRITTEN_ONCE_FILE_MIB = 8, 100
ZIPF_EXPONENT = 0.99


@dataclass
class Run:
    """One measurement of one row."""

    cluster: Cluster
    # The arguments of `piecelog bench`.
    workload: str
    offsets: str
    quiet_seconds: float
    # The file for the benchmark's report and samples.
    output_path: Path | None

    def take_sample(self) -> Sample:
        return sample_local_cluster(self.cluster)

    def run_workload(
        self, take_sample: Callable[[], Sample], keep_files: bool = True
    ) -> tuple[Report, list[Sample]]:
        options = f"--offsets {self.offsets}"
        if keep_files:
            options += f" --keep-files --directory {BENCHMARK_DIRECTORY}"
        arguments = split_options(f"bench {self.workload} {options}")
        report, samples = run_benchmark(self.cluster.build_client_command(*arguments), take_sample)
        if self.output_path:
            self.output_path.write_text(json.dumps({"report": report, "samples": samples}))
        return report, samples

    def wait_until_quiet(self) -> Sample:
        """Returns a sample once the piece stores have written nothing for `quiet_seconds`."""
        first = changed = sample = self.take_sample()
        while sample["time"] - changed["time"] < self.quiet_seconds:
            if changed["time"] - first["time"] > QUIET_TIMEOUT_SECONDS:
                raise RuntimeError(f"the piece stores still write after {QUIET_TIMEOUT_SECONDS} s")
            time.sleep(SAMPLE_INTERVAL_SECONDS)
            sample = self.take_sample()
            if sample["store_bytes"] != changed["store_bytes"]:
                changed = sample
        return sample

    def run_client(self, *arguments: str, data: bytes = b"") -> bytes:
        command = self.cluster.build_client_command(*arguments)
        command.remove("--json")
        return subprocess.run(command, input=data, stdout=subprocess.PIPE, check=True).stdout

    def put_file(self, path: str, size_mib: int) -> bytes:
        data = random.randbytes(size_mib * MIB)
        self.run_client("put", "-", path, data=data)
        return data


def compute_total_cost(start: Sample, end: Sample, user_bytes: float) -> Figures:
    return compute_write_cost(Window(start["time"], end["time"]), [[start, end]], user_bytes)


def measure_steady_load(run: Run) -> Figures:
    report, samples = run.run_workload(
        lambda: run.take_sample() | sample_files(run.cluster, BENCHMARK_DIRECTORY)
    )
    intervals = report.get("intervals") or [report]
    results = [describe_steady_load(item, [samples], [samples], samples) for item in intervals]
    return select_best_rate(results) | count_failures(report)


def select_best_rate(results: list[Figures]) -> Figures:
    """Of several rates, returns the highest with a p99 within `MAX_P99_MS`, or else the first."""
    if len(results) > 1:
        lines = {f"interval {index}": [figures] for index, figures in enumerate(results)}
        print(format_tables(lines), file=sys.stderr)
    passed = [figures for figures in results if figures["p99_ms"] <= MAX_P99_MS]
    return max(passed, key=lambda figures: figures["writes/s"], default=results[0])


def measure_pulsed_load(run: Run) -> Figures:
    report, samples = run.run_workload(run.take_sample)
    end = run.wait_until_quiet()
    user_bytes = report["write_bytes_per_second"] * report["duration_seconds"]
    return {
        "user_MB": user_bytes / 1e6,
        "p99_ms": report["write_latency_ms"]["p99"],
        "scan_MB/s": report["metrics"]["step_scan_bytes_per_second"] / 1e6,
        **compute_total_cost(samples[0], end, user_bytes),
        "peak_MB": max(sample["allocated_bytes"] for sample in [*samples, end]) / 1e6,
        "final_MB": end["allocated_bytes"] / 1e6,
        **count_failures(report),
    }


def measure_overwrites(run: Run) -> Figures:
    """The figures are in MiB."""
    expected = bytearray(run.put_file("/quiet", OVERWRITTEN_FILE_MIB))
    start = run.wait_until_quiet()
    generator = random.Random(1)
    blocks = generator.sample(range(OVERWRITTEN_FILE_MIB), OVERWRITTEN_FILE_MIB)
    exponent = ZIPF_EXPONENT if run.offsets == "skewed" else 0
    weights = [(index + 1) ** -exponent for index in range(len(blocks))]
    for block in generator.choices(blocks, weights, k=OVERWRITE_COUNT):
        offset = block * MIB + generator.randrange(MIB - OVERWRITE_BYTES)
        data = random.randbytes(OVERWRITE_BYTES)
        run.run_client("write", "/quiet", "--offset", str(offset), data=data)
        expected[offset : offset + OVERWRITE_BYTES] = data
    cost = compute_total_cost(start, run.wait_until_quiet(), MIB)
    sizes = {f"{name}_MiB": cost.pop(name) for name in ["device", "store"] if name in cost}
    return sizes | cost | {"errors": int(run.run_client("read", "/quiet") != expected)}


def measure_written_once(run: Run) -> Figures:
    """`disk` includes what the empty cluster had allocated, and `disk_added` does not."""
    time.sleep(min(run.quiet_seconds, 5))
    start = run.take_sample()
    paths = [f"/once-{index}" for index in range(WRITTEN_ONCE_FILE_COUNT)]
    contents = {path: run.put_file(path, WRITTEN_ONCE_FILE_MIB) for path in paths}
    end, user_bytes = run.wait_until_quiet(), sum(map(len, contents.values()))
    return {
        **compute_total_cost(start, end, user_bytes),
        "disk": end["allocated_bytes"] / user_bytes,
        "disk_added": (end["allocated_bytes"] - start["allocated_bytes"]) / user_bytes,
        "errors": sum(run.run_client("read", path) != data for path, data in contents.items()),
    }


def measure_cold_scan(run: Run) -> Figures:
    """Evicts the page cache at each sample that follows the initial writes."""
    arguments = split_options(run.workload.replace("=", " "))
    initial_count = int(arguments[arguments.index("--initial-writes") + 1])

    def take_sample() -> Sample:
        if run.cluster.collect_counters()["commit_count"] >= initial_count:
            run.cluster.evict_data()
        return run.take_sample()

    report, _ = run.run_workload(take_sample)
    return compare_files(report)


def measure_cached_scan(run: Run) -> Figures:
    return compare_files(run.run_workload(run.take_sample)[0])


def compare_files(report: Report) -> Figures:
    """Describes the fragmented file of a `fragment` report, relative to the unfragmented one."""
    labels, metrics = ["fragmented", "unfragmented"], report["metrics"]
    if "unfragmented_scan_bytes_per_second" not in metrics:
        raise RuntimeError("--duration is too short for one scan of each file")
    scan_rates = [metrics[f"{label}_scan_bytes_per_second"] for label in labels]
    latencies = [report["phase_latency_ms"][f"{label}_read"]["p99"] for label in labels]
    return describe_report(report) | {
        "read_p99_ms": latencies[0],
        "scan_MB/s": scan_rates[0] / 1e6,
        "scan_%": 100 * scan_rates[0] / scan_rates[1],
        "read_p99_ratio": latencies[0] / latencies[1],
        "fragments/MiB": metrics["final_fragments_per_mib"],
        **count_failures(report),
    }


@dataclass
class Row:
    measure: Callable[[Run], Figures]
    # The arguments of `piecelog cluster up`.
    cluster_options: str = ""
    # The arguments of `piecelog bench`.
    workload: str = ""
    # The default of `--data-directory`.
    data_directory: Path | None = None


SHORT_RETENTION = "--retention 5s --history-size 16MiB"
FORECAST = (
    "forecast --prefill --clients 600 --files 3 --file-size 512MB --scan-rate 100MB"
    " --warmup 75s --duration 30s"
)
SMALL = (
    "forecast --prefill --write-size 16..4KiB --clients 2000 --file-size 64MiB --scan-rate 20MB"
    " --warmup 75s --duration 30s"
)
FRAGMENT = (
    "fragment --file-size 2GiB --initial-writes 10000000 --rate 20000 --warmup 10s --duration 30s"
)
ROWS = {
    "S1": Row(
        measure_steady_load,
        SHORT_RETENTION,
        f"{FORECAST} --rate 3000,4000,5000,6000,7000,8000,10000",
    ),
    "S2": Row(measure_steady_load, SHORT_RETENTION, f"{FORECAST} --rate 4000"),
    "S3": Row(
        measure_steady_load,
        f"{SHORT_RETENTION} --nodes 6",
        f"{FORECAST} --rate 3000,4000,6000,8000,10000,12000,14000",
    ),
    "S9": Row(
        measure_steady_load, SHORT_RETENTION, f"{SMALL} --rate 10000,20000,30000,45000,60000,80000"
    ),
    "S10": Row(measure_steady_load, SHORT_RETENTION, f"{SMALL} --rate 20000"),
    "pulsed": Row(measure_pulsed_load, workload="pulsed --read-back-duration 1h"),
    "overwrites": Row(measure_overwrites),
    "written-once": Row(measure_written_once),
    "cold-scan": Row(measure_cold_scan, "--retention 10s", FRAGMENT),
    "cached-scan": Row(measure_cached_scan, "--retention 10s", f"{FRAGMENT} --idle-duration 60s"),
}
