"""Summarizes consecutive intervals of a run of `full_load.py`."""

import argparse
import itertools
import json
import statistics
import sys
from collections import Counter

from .figures import Figures, Window, count_failures, format_tables
from .machines import find_files, read_samples
from .sampling import Report, Sample

DEFAULT_INTERVAL_SECONDS = 30


def compute_percentile(seconds: list[Report], percent: float) -> float:
    """Returns a percentile of the write latency in several entries of `time_series`."""
    counts: Counter[int] = Counter()
    for second in seconds:
        counts.update(dict(second["write_histogram"]))
    remaining_count = counts.total() * percent / 100
    for latency_ms, count in sorted(counts.items()):
        remaining_count -= count
        if remaining_count <= 0:
            return latency_ms
    return 0


def describe_latency(seconds: list[Report]) -> Figures:
    return {
        "writes/s": statistics.mean(second["write_count"] for second in seconds),
        **{f"p{percent}_ms": compute_percentile(seconds, percent) for percent in [50, 99, 99.9]},
        "max_ms": max(second["write_latency_ms"]["max"] for second in seconds),
        "read_MB/s": statistics.mean(second["read_bytes"] for second in seconds) / 1e6,
        "read_p99_ms": statistics.median(second["read_latency_ms"]["p99"] for second in seconds),
    }


def describe_machines(window: Window, machines: dict[str, list[list[Sample]]]) -> Figures:
    stores = machines["storage"]
    peaks = {"disk": "allocated", "pieces": "storage_piece", "cache": "cached", "RSS": "resident"}
    rates = {"repair": "storage_repaired_bytes_total", "disk_read": "device_read_bytes"}
    figures = {
        f"{name}_GB": window.find_peak_total(stores, f"{key}_bytes") / 1e9
        for name, key in peaks.items()
    }
    figures["log_RSS_GB"] = window.find_peak_total(machines["log"], "resident_bytes") / 1e9
    for name, key in rates.items():
        figures[f"{name}_MB/s"] = sum(max(0, rate) for rate in window.list_rates(stores, key)) / 1e6
    for role, samples in machines.items():
        utilizations = window.list_rates(samples, "busy_seconds") or [0]
        figures[f"{role}_CPU_%"] = 100 * statistics.mean(utilizations)
        figures[f"{role}_max_%"] = 100 * max(utilizations)
    return figures


def print_report(arguments: argparse.Namespace) -> int:
    """Prints the result of each job, and the latency and resource usage of each interval."""
    directories, name = arguments.directories, arguments.name
    machines = {role: read_samples(directories, f"*.{role}.jsonl") for role in ["storage", "log"]}
    machines["client"] = read_samples(directories, f"{name}/*.client.jsonl")
    paths = find_files(directories, f"{name}/*.report.json")
    reports = {path.name.partition(".")[0]: json.loads(path.read_text()) for path in paths}
    if "forecast" not in reports:
        sys.exit(f"no directory has {name}/forecast.report.json, which `merge` writes")
    rows: dict[str, Figures] = {}
    for job, report in reports.items():
        rows[job] = count_failures(report) | {
            "unsent": report["unsent_write_count"],
            "orphans": report["orphan_count"],
            "verified_GB": report["verified_bytes"] / 1e9,
            "unverified_GB": report["unverified_bytes"] / 1e9,
        }
        latencies = {kind: report[f"{kind}_latency_ms"] for kind in ["write", "read"]}
        for kind, latency in (latencies | report["phase_latency_ms"]).items():
            if latency["count"]:
                rows[f"{job} {kind}_ms"] = latency
    seconds = reports["forecast"]["time_series"]
    start_time = reports["forecast"]["start_unix_ms"] / 1000
    bounds = arguments.split or range(0, len(seconds), DEFAULT_INTERVAL_SECONDS)
    for start, end in itertools.pairwise(bounds):
        usage = describe_machines(Window(start_time + start, start_time + end), machines)
        rows[f"{start}-{end} s"] = describe_latency(seconds[start:end]) | usage
    print(format_tables({label: [figures] for label, figures in rows.items()}))
    return int(any(rows[job]["errors"] + rows[job]["unsent"] for job in reports))
