#!/usr/bin/env python3
"""Plots disk usage, memory, fragments and latency from a file of `scoreboard.py compare --output`."""

import argparse
import json
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

from matplotlib import pyplot
from matplotlib.axes import Axes
from measurement.figures import compute_retained_bytes

BUCKET_SECONDS = 30


def plot_series(
    axes: Axes,
    label: str,
    points: Iterable[tuple[float, float | None]],
    summarize: Callable[[list[float]], float],
) -> None:
    """Plots one value for each bucket of `(second, value)` points."""
    buckets = defaultdict(list)
    for second, value in points:
        if value is not None:
            buckets[second // BUCKET_SECONDS * BUCKET_SECONDS / 60].append(value)
    axes.plot(list(buckets), [summarize(values) for values in buckets.values()], label=label)


def plot_result(result: dict[str, Any], output_path: Path) -> None:
    samples, seconds = result["samples"], result["report"]["time_series"][:-1]
    samples = [
        sample | {"retained_bytes": compute_retained_bytes(sample, result["report"])}
        for sample in samples
        if "file_bytes" in sample
    ]
    figure, grid = pyplot.subplots(2, 2, figsize=(11, 6.5), layout="constrained")
    disk, memory, fragments, latency = grid.flat
    for axes, label, key in [
        (disk, "allocated", "allocated_bytes"),
        (disk, "retained versions", "retained_bytes"),
        (memory, "all nodes", "resident_bytes"),
    ]:
        points = ((item["time"] - samples[0]["time"], item[key] / 1e9) for item in samples)
        plot_series(axes, label, points, max)
    counts = ((item["second"], item["metrics"].get("fragments_per_mib")) for item in seconds)
    plot_series(fragments, "ranges that dashboards read", counts, statistics.mean)
    for label, key in [("write", "write_latency_ms"), ("1 MiB read", "read_latency_ms")]:
        for percentile in ["p50", "p99"]:
            values = ((item["second"], item[key][percentile]) for item in seconds)
            plot_series(latency, f"{label} {percentile}", values, statistics.median)
    titles = [
        "Peak disk usage of all nodes (GB)",
        "Peak resident memory (GB)",
        "Mean fragments per MiB",
        "Latency in the median second (ms)",
    ]
    latency.set(yscale="log", ylim=(0.5, latency.get_ylim()[1] * 10))
    for axes in [disk, memory, fragments]:
        axes.set_ylim(0, axes.get_ylim()[1] * 1.25)
    for axes, title in zip(grid.flat, titles, strict=True):
        axes.set(title=title, xlabel="minutes")
        axes.legend(loc="upper center", ncols=2, frameon=False)
    figure.savefig(output_path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_path", type=Path)
    parser.add_argument("output_path", type=Path, help="an image file, such as a PNG or SVG")
    arguments = parser.parse_args()
    plot_result(json.loads(arguments.input_path.read_text()), arguments.output_path)


if __name__ == "__main__":
    main()
