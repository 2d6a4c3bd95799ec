#!/usr/bin/env python3
"""Measures write rates and what each written byte costs. measurement/README.md explains the rows.

`compare` runs rows on this machine. The other commands are the steps for separate machines.
Example: scoreboard.py compare old=/usr/bin/piecelog new=target/release/piecelog --rows S2,pulsed
"""

import argparse
import itertools
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

from measurement import data_plane, machines, rows
from measurement.cluster import run_cluster
from measurement.figures import Figures, format_tables
from measurement.rows import Run

LOAD_OPTIONS = ["rate", "warmup", "duration"]
ROWS = rows.ROWS | data_plane.ROWS


def compare_binaries(arguments: argparse.Namespace) -> int:
    """Runs each row on a new local cluster of each binary in turn, and prints a table."""
    results: dict[str, list[Figures]] = {}
    for name, offsets, repeat_index, binary in itertools.product(
        arguments.rows, arguments.offsets, range(arguments.repeats), arguments.binaries
    ):
        binary_label, _, path = binary.rpartition("=")
        label = f"{name} {offsets} {binary_label or arguments.binaries.index(binary)}"
        row, output_path = ROWS[name], None
        if arguments.output:
            arguments.output.mkdir(parents=True, exist_ok=True)
            output_path = arguments.output / f"{label.replace(' ', '-')}-{repeat_index}.json"
        workload = f"{row.workload} {format_overrides(arguments, row.workload)}"
        options = f"{row.cluster_options} {arguments.cluster_options}"
        try:
            with run_cluster(
                path, options, arguments.data_directory or row.data_directory
            ) as cluster:
                run = Run(cluster, workload, offsets, arguments.quiet_seconds, output_path)
                figures = row.measure(run)
        except (OSError, RuntimeError, subprocess.CalledProcessError) as error:
            print(f"{label} failed: {error}", file=sys.stderr)
            figures = {"errors": 1}
        if arguments.repeats * len(arguments.offsets) * len(arguments.binaries) > 1:
            print(format_tables({label: [figures]}), file=sys.stderr)
        results.setdefault(label, []).append(figures)
    print(f"\n{format_tables(results)}")
    return int(any(run["errors"] for runs in results.values() for run in runs))


def run_load(arguments: argparse.Namespace) -> int:
    """Runs this client machine's share of a row, and leaves its record and samples in OUTPUT."""
    workload = machines.WORKLOADS[arguments.row]
    return machines.run_load(arguments, f"{workload} {format_overrides(arguments, workload)}")


def format_overrides(arguments: argparse.Namespace, workload: str) -> str:
    """Returns `--bench-options`, and those of `LOAD_OPTIONS` that `workload` has."""
    values = {name: getattr(arguments, name) for name in LOAD_OPTIONS if f"--{name} " in workload}
    options = [f"--{name} {value}" for name, value in values.items() if value]
    return " ".join([*options, arguments.bench_options])


def create_list_parser(choices: list[str]) -> Callable[[str], list[str]]:
    def parse_list(text: str) -> list[str]:
        if unknown := set(text.split(",")) - set(choices):
            raise argparse.ArgumentTypeError(f"{sorted(unknown)} is not among {choices}")
        return text.split(",")

    return parse_list


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    def add_command(name: str, run: Callable[[argparse.Namespace], int]) -> argparse.ArgumentParser:
        command = commands.add_parser(name, help=run.__doc__, description=run.__doc__)
        command.set_defaults(run=run)
        if run is not compare_binaries:
            command.add_argument("package", type=Path, help="the same directory on every machine")
        return command

    compare = add_command("compare", compare_binaries)
    compare.add_argument("binaries", nargs="+", metavar="[LABEL=]BINARY")
    for name, choices in [("--rows", list(ROWS)), ("--offsets", ["skewed", "uniform"])]:
        help_text = f"default: {','.join(choices)}"
        compare.add_argument(
            name, type=create_list_parser(choices), default=choices, help=help_text
        )
    compare.add_argument("--repeats", type=int, default=3, help="default: 3")
    compare.add_argument(
        "--data-directory", type=Path, help="default: the row's, or the temporary directory"
    )
    compare.add_argument("--output", type=Path, help="a directory for each run's samples")
    compare.add_argument(
        "--quiet-seconds",
        type=float,
        default=70,
        help="disks are quiet after this long without a write; default: 70, above the retention",
    )

    package = add_command("package", machines.create_package)
    package.add_argument("binary")
    for name in ["--log-hosts", "--storage-hosts"]:
        package.add_argument(name, nargs="+", required=True, metavar="HOST[:PORT]")
    package.add_argument("--listen-host", default="0.0.0.0", help="the address that nodes bind")

    node = add_command("node", machines.run_node)
    node.add_argument("output", type=Path)
    node.add_argument("host", help="as given to `package`")
    node.add_argument("data", type=Path, help="the data directory")
    node.add_argument("--new-cluster", action="store_true", help="for the first node's first start")

    load = add_command("load", run_load)
    load.add_argument("output", type=Path)
    load.add_argument("row", choices=machines.WORKLOADS)
    load.add_argument("name", help="names the run; the same on all machines, and new for each run")
    load.add_argument("machine_index", type=int)
    load.add_argument("machine_count", type=int)

    report = add_command("report", machines.print_report)
    report.add_argument("directories", nargs="+", type=Path, help="searched recursively")
    report.add_argument("--name", help="report only the runs of this name")

    for command in [compare, package]:
        command.add_argument("--cluster-options", default="", help="replace the row's settings")
    for command in [compare, load]:
        for name in LOAD_OPTIONS:
            command.add_argument(f"--{name}", help="as for `piecelog bench`; replaces the row's")
        command.add_argument("--bench-options", default="", help="replace any of the row's")
    return parser


if __name__ == "__main__":
    # The exception stops the local cluster and removes its data.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    parsed_arguments = create_parser().parse_args()
    sys.exit(parsed_arguments.run(parsed_arguments))
