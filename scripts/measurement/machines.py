"""The steps of the scoreboard on separate machines. The operator runs each on its machine."""

import argparse
import contextlib
import json
import shutil
import signal
import subprocess
import sys
import time
import tomllib
from pathlib import Path

from .cluster import Cluster, split_options
from .figures import Figures, Window, count_failures, describe_steady_load, format_tables
from .rows import SHORT_RETENTION
from .sampling import (
    SAMPLE_INTERVAL_SECONDS,
    NodeProcess,
    Report,
    Sample,
    find_interface,
    run_benchmark,
    sample_files,
    sample_machine,
    sample_nodes,
)

FORECAST = (
    "forecast --prefill --clients 600 --processes 3 --files 3 --file-size 1GB --readers 1"
    " --scan-rate 40MB --dashboards 4 --dashboard-rate 2 --warmup 45s --duration 30s"
)
# S5 and S6 are figures of the run S4. The operator caps the disks for S4 and S7.
WORKLOADS = {
    "S4": f"{FORECAST} --rate 0 --clients 300",
    "S7": f"{FORECAST} --rate 2000,4000,6000,8000,10000,12000",
    "S8": f"{FORECAST} --rate 0 --clients 1200",
}


def open_package(directory: Path) -> Cluster:
    return Cluster(str(directory.absolute() / "piecelog"), directory)


def find_cluster_interface(package: Path) -> str:
    seed = tomllib.loads((package / "client.toml").read_text())["seeds"][0]
    host, _, port = seed.rpartition(":")
    return find_interface(host, int(port))


def create_package(arguments: argparse.Namespace) -> int:
    """Copies the binary to PACKAGE, and generates the configurations and secrets there."""
    command = [arguments.binary, "init", "--dir", str(arguments.package)]
    for role, addresses in [("log", arguments.log_hosts), ("storage", arguments.storage_hosts)]:
        for address in addresses:
            host, _, port_text = address.partition(":")
            port = int(port_text or 7400)
            name = address.replace(":", "-")
            node = f"{host}:{port},name={name},role={role},metrics=127.0.0.1:{port + 1}"
            command += ["--node", f"{node},listen={arguments.listen_host}:{port}"]
    options = split_options(f"{SHORT_RETENTION} {arguments.cluster_options}")
    subprocess.run([*command, *options], check=True)
    shutil.copy(arguments.binary, arguments.package / "piecelog")
    return 0


def run_node(arguments: argparse.Namespace) -> int:
    """Runs the node of HOST until SIGTERM, and appends its samples to a file in OUTPUT."""
    name = arguments.host.replace(":", "-")
    config_path = arguments.package / "nodes" / f"{name}.toml"
    config = tomllib.loads(config_path.read_text())
    role = "storage" if config["roles"]["storage"] else "log"
    interface = find_cluster_interface(arguments.package)
    binary = open_package(arguments.package).binary
    command = [binary, "node", "run", config_path, "--data-dir", arguments.data]
    if arguments.new_cluster:
        command.append("--new-cluster")
    for directory in [arguments.data, arguments.output]:
        directory.mkdir(parents=True, exist_ok=True)
    with (
        (arguments.output / f"{name}.log").open("a") as log,
        (arguments.output / f"{name}.{role}.jsonl").open("a") as output,
        subprocess.Popen(command, stdout=log, stderr=log) as process,
    ):
        signal.signal(signal.SIGTERM, lambda *_: process.terminate())
        node = NodeProcess(process.pid, arguments.data, config["metrics_address"])
        while process.poll() is None:
            # A node that starts or stops refuses the connection for its metrics.
            with contextlib.suppress(OSError):
                sample = sample_machine(interface) | sample_nodes([node])
                print(json.dumps(sample), file=output, flush=True)
            time.sleep(2 * SAMPLE_INTERVAL_SECONDS)
    return process.returncode


def run_load(arguments: argparse.Namespace, workload: str) -> int:
    cluster, interface = open_package(arguments.package), find_cluster_interface(arguments.package)
    name, index = f"{arguments.row}-{arguments.name}", arguments.machine_index
    output = arguments.output / name
    output.mkdir(parents=True, exist_ok=True)
    command = cluster.build_client_command(
        *split_options(f"bench {workload}"),
        *["--machine-index", str(index), "--machine-count", str(arguments.machine_count)],
        *["--directory", f"/{name}", "--record", str(output / f"{index}.record")],
    )

    def take_sample() -> Sample:
        return sample_machine(interface) | (sample_files(cluster, f"/{name}") if index == 0 else {})

    report, samples = run_benchmark(command, take_sample)
    lines = [json.dumps(sample) + "\n" for sample in samples]
    (output / f"{index}.client.jsonl").write_text("".join(lines))
    for item in report.get("intervals") or [report]:
        print(f"{item['writes_per_second']:.0f} writes/s, p99 {item['write_latency_ms']['p99']} ms")
    return int(count_failures(report)["errors"] > 0)


def find_files(directories: list[Path], pattern: str) -> list[Path]:
    """Returns the files that match `pattern`. Of several with one name, it takes the largest."""
    paths = [path for directory in directories for path in directory.rglob(pattern)]
    by_name = {path.name: path for path in sorted(paths, key=lambda path: path.stat().st_size)}
    return [by_name[name] for name in sorted(by_name)]


def read_samples(directories: list[Path], pattern: str) -> list[list[Sample]]:
    """Ignores an incomplete last line, because a file may be copied while its node runs."""
    paths = find_files(directories, pattern)
    if not paths:
        sys.exit(f"no file matches {pattern} in {', '.join(map(str, directories))}")
    return [list(map(json.loads, path.read_text().split("\n")[:-1])) for path in paths]


def describe_interval(report: Report, machines: dict[str, list[list[Sample]]]) -> Figures:
    stores, window = machines["storage"], Window.from_report(report)
    figures = describe_steady_load(report, stores, stores + machines["log"], machines["client"][0])
    for role in ["client", "storage"]:
        sent_rate = sum(window.list_rates(machines[role], "sent_bytes"))
        figures[f"{role}_sent"] = sent_rate / report["write_bytes_per_second"]
    for role, samples in machines.items():
        figures[f"{role}_CPU_%"] = 100 * max(window.list_rates(samples, "busy_seconds"))
    return figures | {"stores": len(window.list_rates(stores, "store_bytes"))}


def print_report(arguments: argparse.Namespace) -> int:
    """Verifies the records of each run in the collected directories, and prints its figures."""
    directories, results = arguments.directories, {}
    servers = {role: read_samples(directories, f"*.{role}.jsonl") for role in ["storage", "log"]}
    names = {path.parent.name for item in directories for path in item.rglob("*.record")}
    for name in sorted(names):
        if arguments.name and not name.endswith(f"-{arguments.name}"):
            continue
        records = find_files(directories, f"{name}/*.record")
        command = [open_package(arguments.package).binary, "bench", "merge", "--json", *records]
        output = subprocess.run(list(map(str, command)), check=False, stdout=subprocess.PIPE).stdout
        if "write_count" not in (report := json.loads(output or "{}")):
            sys.exit(f"cannot merge the records of {name}: {report}")
        machines = servers | {"client": read_samples(directories, f"{name}/*.client.jsonl")}
        for index, interval in enumerate(report.get("intervals") or [report]):
            figures = describe_interval(interval, machines) | count_failures(report)
            results[f"{name} {index}"] = [figures]
    print(format_tables(results))
    return int(not results or any(runs[0]["errors"] for runs in results.values()))
