"""A cluster whose client configuration is in one directory, driven through the CLI."""

import contextlib
import json
import os
import shlex
import subprocess
import tempfile
import tomllib
import urllib.request
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

STORAGE_COUNTERS = ["piece_count", "piece_bytes", "used_bytes", "written_bytes"]
LOG_COUNTERS = ["commit_count", "live_piece_count", "live_piece_bytes"]
BENCHMARK_DIRECTORY = "/benchmark"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Cluster:
    def __init__(self, binary: str, directory: Path) -> None:
        self.binary = binary
        self.directory = directory

    def run_command(self, action: str, *arguments: str) -> None:
        command = [self.binary, "cluster", action, "--dir", str(self.directory), *arguments]
        result = subprocess.run(command, check=False, capture_output=True, text=True)
        if result.returncode != 0:
            raise RuntimeError(f"{shlex.join(command)} failed: {result.stderr}")

    def build_client_command(self, *arguments: str) -> list[str]:
        return [self.binary, *arguments, "--json", "--config", str(self.directory / "client.toml")]

    def query_json(self, *arguments: str) -> Any:
        """Returns the output of a client command, or `None` if it fails."""
        command = self.build_client_command(*arguments)
        result = subprocess.run(command, check=False, capture_output=True)
        return json.loads(result.stdout) if result.returncode == 0 else None

    def query_report(self, *arguments: str) -> Any:
        """Returns the output of a client command, also if its exit code reports a problem."""
        command = self.build_client_command(*arguments)
        return json.loads(subprocess.run(command, check=False, stdout=subprocess.PIPE).stdout)

    def run_examples(
        self, name: str, argument_lists: Iterable[list[object]], config: Path | None = None
    ) -> None:
        """Runs one process of the Cargo example `name` for each list of arguments, all at once."""
        program = Path(self.binary).parent / "examples" / name
        config = config or self.directory / "client.toml"
        environment = os.environ | {"PIECELOG_CONFIG": str(config)}
        commands = [[str(program), *map(str, arguments)] for arguments in argument_lists]
        processes = [subprocess.Popen(command, env=environment) for command in commands]
        exit_codes = [process.wait() for process in processes]
        if any(exit_codes):
            raise RuntimeError(f"{name} ended with the exit codes {exit_codes}")

    def write_node_access(self) -> Path:
        """Writes a client configuration with the node token, which commits of images require."""
        text = (self.directory / "client.toml").read_text()
        node_config = tomllib.loads(Path(self.list_nodes()[0]["config_file"]).read_text())
        path = self.directory / "node-access.toml"
        path.touch(0o600)
        path.write_text(text.replace(tomllib.loads(text)["token"], node_config["cluster"]["token"]))
        return path

    def list_log_statuses(self) -> list[dict[str, Any]]:
        groups = self.query_report("status")["raft_groups"]
        return [group["log"] for group in groups if group["log"]]

    def list_nodes(self) -> list[dict[str, Any]]:
        """Returns the nodes of a local cluster."""
        return list(json.loads((self.directory / "cluster.json").read_text())["nodes"])

    def measure_resident_bytes(self) -> int:
        """Returns the resident memory of the largest node."""
        return max(measure_resident_bytes(node["pid"]) for node in self.list_nodes())

    def evict_data(self) -> None:
        """Drops the files of all nodes from the page cache."""
        for path in list_files(self.directory / "data"):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def collect_counters(self) -> dict[str, float]:
        """Storage counters are means per node, and log counters are totals."""
        status = self.query_json("status", "--brief")
        stores = [node["storage"] for node in status["nodes"] if node["storage"]]
        logs = [group["log"] for group in status["raft_groups"] if group["log"]]
        return {
            **{key: sum(store[key] for store in stores) / len(stores) for key in STORAGE_COUNTERS},
            **{key: sum(log[key] for log in logs) for key in LOG_COUNTERS},
        }


@contextlib.contextmanager
def run_cluster(binary: str, options: str, parent: Path | None = None) -> Iterator[Cluster]:
    """Runs `piecelog cluster up` with `options` in a temporary directory below `parent`."""
    with tempfile.TemporaryDirectory(prefix="piecelog-benchmark-", dir=parent) as directory:
        cluster = Cluster(binary, Path(directory))
        try:
            cluster.run_command("up", *split_options(options))
            yield cluster
        finally:
            if (cluster.directory / "cluster.json").exists():
                cluster.run_command("down")


def split_options(text: str) -> list[str]:
    """Splits a command line, in which a later option replaces an earlier one of the same name."""
    command, *options = f" {text}".split(" --")
    by_name = {option.replace("=", " ").split()[0]: option for option in options}
    return shlex.split(" --".join([command, *by_name.values()]))


def list_files(directory: Path) -> list[Path]:
    return [Path(parent, name) for parent, _, names in os.walk(directory) for name in names]


def measure_resident_bytes(process_id: int) -> int:
    page_count = int(Path(f"/proc/{process_id}/statm").read_text().split()[1])
    return page_count * os.sysconf("SC_PAGE_SIZE")


def measure_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def fetch_metrics(node: dict[str, Any]) -> str:
    with OPENER.open(f"http://{node['metrics_address']}/metrics") as response:
        return str(response.read().decode())
