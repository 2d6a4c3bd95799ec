#!/usr/bin/env python3
"""Plots write latency and disk usage over time from the JSON report of `piecelog bench`."""

import argparse
import json
from pathlib import Path

from matplotlib import pyplot


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("input_path", type=Path)
    parser.add_argument("output_path", type=Path, help="an image file, such as a PNG or SVG")
    parser.add_argument(
        "--event", nargs=2, action="append", default=[], metavar=("SECOND", "LABEL")
    )
    arguments = parser.parse_args()
    samples = json.loads(arguments.input_path.read_text())["time_series"]
    seconds = [sample["second"] for sample in samples]
    figure, (latency, disk) = pyplot.subplots(
        2, sharex=True, height_ratios=[2, 1], figsize=(10, 5.5), layout="constrained"
    )
    for key in ["max", "p99", "p50"]:
        values = [sample["write_latency_ms"][key] for sample in samples]
        latency.plot(seconds, values, label=key, linewidth=1)
    latency.set(ylabel="write latency (ms)", yscale="log")
    latency.legend(loc="lower left", bbox_to_anchor=(0, 1), ncols=3, frameon=False)
    disk.plot(seconds, [(sample["disk_used_bytes"] or 0) / 1e9 for sample in samples])
    disk.set(xlabel="seconds", ylabel="disk usage (GB)", ylim=(0, None))
    for second, label in arguments.event:
        for axes in (latency, disk):
            axes.axvline(float(second), color="gray", linestyle=":")
        disk.text(float(second), 0, f" {label}", rotation=90, ha="right", va="bottom", size=9)
    figure.savefig(arguments.output_path)


if __name__ == "__main__":
    main()
