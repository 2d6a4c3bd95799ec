"""Computes the figures of a run from its report and samples, and formats them as a table."""

import statistics
from dataclasses import dataclass

from .sampling import CAUSE_PREFIX, Report, Sample

# The keys are column headings, or start with `CAUSE_PREFIX`.
Figures = dict[str, float]
# Disk usage counts as steady if the disk ratio grew by at most this since the previous interval.
MAX_STEADY_GROWTH_PERCENT = 3


@dataclass
class Window:
    """An interval of Unix time."""

    start: float
    end: float

    @staticmethod
    def from_report(report: Report) -> "Window":
        start = report["start_unix_ms"] / 1000
        return Window(start, start + report["duration_seconds"])

    def select_samples(self, samples: list[Sample], key: str) -> list[Sample]:
        return [item for item in samples if key in item and self.start <= item["time"] <= self.end]

    def list_rates(self, machines: list[list[Sample]], key: str) -> list[float]:
        """Returns the growth per second of the counter `key` on each machine that has it."""
        return [
            (items[-1][key] - items[0][key]) / (items[-1]["time"] - items[0]["time"])
            for samples in machines
            if len(items := self.select_samples(samples, key)) > 1
        ]

    def find_peak_total(self, machines: list[list[Sample]], key: str) -> float:
        """Returns the highest sum of the machines' latest values of `key`."""
        events = sorted(
            (sample["time"], index, sample[key])
            for index, samples in enumerate(machines)
            for sample in self.select_samples(samples, key)
        )
        latest_values, peak = [0.0] * len(machines), 0.0
        for _, index, value in events:
            latest_values[index] = value
            peak = max(peak, sum(latest_values))
        return peak


def describe_report(report: Report) -> Figures:
    figures = {"writes/s": report["writes_per_second"], "p99_ms": report["write_latency_ms"]["p99"]}
    if report["read_latency_ms"]["count"]:
        figures["read_p99_ms"] = report["read_latency_ms"]["p99"]
    return figures | {"scan_MB/s": report["scan_bytes_per_second"] / 1e6}


def compute_write_cost(window: Window, stores: list[list[Sample]], user_bytes: float) -> Figures:
    """Returns what the devices and the piece stores wrote in `window`, per `user_bytes`."""
    causes = {key: key for item in stores for key in item[-1] if key.startswith(CAUSE_PREFIX)}
    return {
        name: sum(rates) * (window.end - window.start) / user_bytes
        for name, key in {"device": "device_bytes", "store": "store_bytes", **causes}.items()
        if (rates := window.list_rates(stores, key))
    }


def compute_retained_bytes(sample: Sample, report: Report) -> float:
    """Returns the sizes of the files plus the bytes that their retained versions wrote."""
    mean_write_bytes: float = report["write_bytes_per_second"] / report["writes_per_second"]
    return sample["file_bytes"] + sample["version_count"] * mean_write_bytes


def describe_steady_load(
    report: Report, stores: list[list[Sample]], nodes: list[list[Sample]], files: list[Sample]
) -> Figures:
    """`stores` has the samples of each storage machine, and `nodes` those of every server."""

    def compute_disk_ratio(window: Window) -> float | None:
        samples = window.select_samples(files, "file_bytes")
        sizes = [compute_retained_bytes(sample, report) for sample in samples]
        if not any(sizes):
            return None
        return window.find_peak_total(stores, "allocated_bytes") / statistics.mean(sizes)

    window, duration = Window.from_report(report), report["duration_seconds"]
    figures = describe_report(report)
    figures |= compute_write_cost(window, stores, report["write_bytes_per_second"] * duration)
    if disk_ratio := compute_disk_ratio(window):
        figures["disk"] = disk_ratio
        if previous_ratio := compute_disk_ratio(Window(window.start - duration, window.start)):
            figures["growth_%"] = 100 * (disk_ratio / previous_ratio - 1)
    if rates := window.list_rates(stores, "device_write_count"):
        figures["IOPS"] = sum(rates)
    core_count = sum(window.list_rates(nodes, "cpu_seconds"))
    return figures | {"CPU_us": 1e6 * core_count / report["writes_per_second"]}


def count_failures(report: Report) -> Figures:
    for message in report["errors"] + report["mismatches"]:
        print(message)
    return {"errors": report["error_count"] + report["mismatch_count"]}


def format_number(value: float) -> str:
    return f"{value:.0f}" if abs(value) >= 100 else f"{round(value, 2):.3g}"


def format_cells(runs: list[Figures]) -> dict[str, str]:
    """Returns the median of each figure, and its range where runs differ by more than 5%."""
    cells, causes = {}, []
    for key in dict.fromkeys(key for run in runs for key in run):
        values = [run[key] for run in runs if key in run]
        median, low, high = statistics.median(values), min(values), max(values)
        if key.startswith(CAUSE_PREFIX):
            if round(median, 2):
                causes.append(f"{key.removeprefix(CAUSE_PREFIX)} {format_number(median)}")
        elif key == "growth_%":
            cells["steady"] = f"{'yes' if high <= MAX_STEADY_GROWTH_PERCENT else 'NO'} {high:+.0f}%"
        elif high - low > 0.05 * median:
            cells[key] = f"{format_number(median)} ({format_number(low)}-{format_number(high)})"
        else:
            cells[key] = format_number(median)
    return cells | ({"causes": ", ".join(causes)} if causes else {})


def format_tables(results: dict[str, list[Figures]]) -> str:
    """Formats the runs of each label as one line. Lines with the same columns share a table."""
    tables: dict[tuple[str, ...], list[list[str]]] = {}
    for label, runs in results.items():
        cells = format_cells(runs)
        causes = cells.pop("causes", "")
        tables.setdefault(("", *cells, ""), []).append([label, *cells.values(), causes])
    lines = []
    for headings, rows in tables.items():
        widths = [max(map(len, column)) for column in zip(headings, *rows, strict=True)]
        lines += ["  ".join(map(str.ljust, row, widths)).rstrip() for row in [headings, *rows]]
    return "\n".join(lines)
