"""The rows that measure the main job on one machine with 32 cores, its clients included."""

import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from statistics import mean

from .figures import Figures, Window, compute_write_cost, count_failures
from .rows import FORECAST, SHORT_RETENTION, Row, Run, select_best_rate
from .sampling import Report, Sample

MEMORY_DIRECTORY = Path("/dev/shm")
MEMORY_CLUSTER = "--nodes 15 --log-nodes 3 --retention 3s --history-size 0"
DISK_CLUSTER = f"{SHORT_RETENTION} --nodes 6"
DISK_LOAD = f"{FORECAST} --warmup 15s --duration 5s --read-back-duration 1s"
MEMORY_LOAD = f"{DISK_LOAD} --clients 3000 --processes 12 --warmup 10s"
# The mean write of 40 KB, with its parity.
MIN_DEVICE_BYTES_PER_WRITE = 61_000
OVERLOAD_INTERVAL_SECONDS = 6
# The offered rates of an overload test, relative to the peak.
NORMAL_FACTOR, OVERLOAD_FACTOR = 0.3, 2
# A second counts as normal if its rate and its p99 are within these multiples of the earlier ones.
MAX_RATE_RATIO, MAX_LATENCY_RATIO = 1.2, 3
FAILURE_LOAD_FACTOR = 0.7
# The phases of `measure_failures` begin this long after the benchmark's process.
FAILURE_START_SECONDS = 8
FAILURE_PHASE_SECONDS = 4
# A slow node runs for a tenth of each such period.
SLOW_PERIOD_SECONDS = 0.2


def describe_interval(report: Report, samples: list[Sample]) -> Figures:
    window, rate = Window.from_report(report), report["writes_per_second"]
    user_bytes = report["write_bytes_per_second"] * report["duration_seconds"]
    cost = compute_write_cost(window, [samples], user_bytes)
    figures = {
        "writes/s": rate,
        "p50_ms": report["write_latency_ms"]["p50"],
        "p99_ms": report["write_latency_ms"]["p99"],
        "read_p99_ms": report["read_latency_ms"]["p99"],
        **{name: cost[name] for name in ["device", "store"] if name in cost},
    }
    for name, key, scale in [
        ("CPU_us", "cpu_seconds", 1e6 / rate),
        ("log_us", "log_cpu_seconds", 1e6 / rate),
        ("client_us", "benchmark_cpu_seconds", 1e6 / rate),
        ("steal_%", "steal_seconds", 100),
    ]:
        figures[name] = scale * sum(window.list_rates([samples], key))
    return figures | {"disk_GB": window.find_peak_total([samples], "allocated_bytes") / 1e9}


def measure_rates(run: Run) -> Figures:
    report, samples = run.run_workload(run.take_sample)
    results = [describe_interval(item, samples) for item in report.get("intervals") or [report]]
    return select_best_rate(results) | count_failures(report)


def find_peak_rate(run: Run) -> tuple[float, float]:
    """Returns the rate of a closed loop, and its number of errors."""
    workload = f"{run.workload} --rate 0 --duration {OVERLOAD_INTERVAL_SECONDS}s"
    peak_run = replace(run, workload=workload, output_path=None)
    report, _ = peak_run.run_workload(run.take_sample, keep_files=False)
    return report["writes_per_second"], count_failures(report)["errors"]


def measure_overload(run: Run) -> Figures:
    """Finds the peak in a closed loop, and then offers twice as much for `--duration`."""
    duration_text = run.workload.replace("=", " ").rpartition("--duration ")[2].split()[0]
    overload_count = max(1, int(duration_text.removesuffix("s")) // OVERLOAD_INTERVAL_SECONDS)
    workload = f"{run.workload} --duration {OVERLOAD_INTERVAL_SECONDS}s"
    peak_rate, error_count = find_peak_rate(run)
    factors = [NORMAL_FACTOR, *[OVERLOAD_FACTOR] * overload_count, NORMAL_FACTOR, NORMAL_FACTOR]
    rates = ",".join(str(round(factor * peak_rate)) for factor in factors)
    load_run = replace(run, workload=f"{workload} --rate {rates} --warmup 3s")
    report, samples = load_run.run_workload(run.take_sample)
    figures = describe_overload(report, samples, overload_count * OVERLOAD_INTERVAL_SECONDS)
    return {
        "peak/s": peak_rate,
        "peak_%": 100 * figures.pop("writes/s") / peak_rate,
        **figures,
        "errors": error_count + count_failures(report)["errors"],
    }


def describe_overload(report: Report, samples: list[Sample], overload_seconds: int) -> Figures:
    """Counts operations in the second in which they ended, because they wait in the clients."""
    start_time, series = report["start_unix_ms"] / 1000, report["time_series"]
    end_second = OVERLOAD_INTERVAL_SECONDS + overload_seconds
    before, during = (
        series[:OVERLOAD_INTERVAL_SECONDS],
        series[OVERLOAD_INTERVAL_SECONDS:end_second],
    )
    after = series[end_second:]

    def get_window(seconds: list[Report]) -> Window:
        return Window(start_time + seconds[0]["second"], start_time + seconds[-1]["second"] + 1)

    def compute_stored_ratio(seconds: list[Report]) -> float:
        user_bytes = sum(second["write_bytes"] for second in seconds)
        return compute_write_cost(get_window(seconds), [samples], user_bytes)["store"]

    def find_end(is_abnormal: list[bool]) -> int:
        return max((index + 1 for index, value in enumerate(is_abnormal) if value), default=0)

    max_count = MAX_RATE_RATIO * mean(second["write_count"] for second in before)
    max_p99 = MAX_LATENCY_RATIO * max(second["write_latency_ms"]["p99"] for second in before)
    backlog_seconds = find_end([second["write_count"] > max_count for second in after])
    slow_seconds = find_end([second["write_latency_ms"]["p99"] > max_p99 for second in after])
    overloaded_intervals = report["intervals"][1:-2]
    return {
        "writes/s": mean(second["write_count"] for second in during),
        "read_p99_ms": max(item["read_latency_ms"]["p99"] for item in overloaded_intervals),
        "store_before": compute_stored_ratio(before),
        "store": compute_stored_ratio(during),
        "RAM_before_GB": get_window(before).find_peak_total([samples], "resident_bytes") / 1e9,
        "RAM_GB": get_window(during).find_peak_total([samples], "resident_bytes") / 1e9,
        "backlog_s": backlog_seconds,
        "recovery_s": max(0, slow_seconds - backlog_seconds),
    }


def measure_failures(run: Run) -> Figures:
    """Returns the longest write and read, in ms, during each fault of one storage node."""
    peak_rate, error_count = find_peak_rate(run)
    process_id = run.cluster.list_nodes()[-1]["pid"]
    phases: dict[str, Window] = {}

    def pause_node(seconds: float) -> None:
        os.kill(process_id, signal.SIGSTOP)
        time.sleep(seconds)
        os.kill(process_id, signal.SIGCONT)

    def slow_node() -> None:
        for _ in range(round(FAILURE_PHASE_SECONDS / SLOW_PERIOD_SECONDS)):
            pause_node(0.9 * SLOW_PERIOD_SECONDS)
            time.sleep(0.1 * SLOW_PERIOD_SECONDS)

    def inject_faults() -> None:
        time.sleep(FAILURE_START_SECONDS)
        faults: dict[str, Callable[[], None]] = {
            "none": lambda: None,
            "slow": slow_node,
            "paused": lambda: pause_node(FAILURE_PHASE_SECONDS),
            "resumed": lambda: None,
            "killed": lambda: os.kill(process_id, signal.SIGKILL),
        }
        for name, inject_fault in faults.items():
            phases[name] = Window(time.time(), time.time() + FAILURE_PHASE_SECONDS)
            inject_fault()
            time.sleep(max(0, phases[name].end - time.time()))

    rate = round(FAILURE_LOAD_FACTOR * peak_rate)
    duration_seconds = FAILURE_START_SECONDS + 5 * FAILURE_PHASE_SECONDS
    options = f"--rate {rate} --warmup 0s --duration {duration_seconds}s"
    injector = threading.Thread(target=inject_faults, daemon=True)
    injector.start()
    report, _ = replace(run, workload=f"{run.workload} {options}").run_workload(dict)
    injector.join()
    figures: Figures = {"writes/s": rate}
    for kind, prefix in [("write", ""), ("read", "read_")]:
        for name, window in phases.items():
            # Each second belongs to the phase in which it ended.
            figures[f"{prefix}{name}"] = max(
                second[f"{kind}_latency_ms"]["max"]
                for second in report["time_series"]
                if window.start
                <= report["start_unix_ms"] / 1000 + second["second"] + 1
                < window.end
            )
    return figures | {"errors": error_count + count_failures(report)["errors"]}


def measure_disk_limit(run: Run) -> Figures:
    """Runs `run.workload` as options of fio, on the idle cluster's disk."""
    options = run.workload.replace("--warmup", "--ramp_time").replace("--duration", "--runtime")
    command = ["fio", "--name=limit", f"--directory={run.cluster.directory}", *options.split()]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout
    bandwidth = json.loads(output)["jobs"][0]["write"]["bw_bytes"]
    return {
        "MB/s": bandwidth / 1e6,
        "writes/s": bandwidth / MIN_DEVICE_BYTES_PER_WRITE,
        "errors": 0,
    }


FIO_OPTIONS = (
    "--rw write --bs 1M --size 2G --direct 1 --ioengine libaio --iodepth 16 --time_based"
    " --refill_buffers --output-format json --warmup 15s --duration 20s"
)
ROWS = {
    "D1": Row(
        measure_rates,
        MEMORY_CLUSTER,
        f"{MEMORY_LOAD} --rate 15000,20000,30000,40000,50000,60000",
        MEMORY_DIRECTORY,
    ),
    "D2": Row(measure_rates, MEMORY_CLUSTER, f"{MEMORY_LOAD} --rate 0", MEMORY_DIRECTORY),
    "D3": Row(measure_rates, MEMORY_CLUSTER, f"{MEMORY_LOAD} --rate 15000", MEMORY_DIRECTORY),
    "D2-failures": Row(measure_failures, MEMORY_CLUSTER, MEMORY_LOAD, MEMORY_DIRECTORY),
    "D4": Row(measure_rates, DISK_CLUSTER, f"{DISK_LOAD} --rate 4000,6000,8000,10000,12000"),
    "D4-limit": Row(measure_disk_limit, workload=FIO_OPTIONS),
    "D5": Row(measure_rates, DISK_CLUSTER, f"{DISK_LOAD} --rate 4000 --duration 10s"),
    "D6": Row(
        measure_overload,
        MEMORY_CLUSTER,
        f"{MEMORY_LOAD} --warmup 6s --duration 60s",
        MEMORY_DIRECTORY,
    ),
}
