"""A cluster whose client configuration is in one directory, driven through the CLI."""

import contextlib
import json
import os
import shlex
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

STORAGE_COUNTERS = ["piece_count", "piece_bytes", "used_bytes", "written_bytes"]
LOG_COUNTERS = ["commit_count", "live_piece_count", "live_piece_bytes"]
BENCHMARK_DIRECTORY = "/benchmark"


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
