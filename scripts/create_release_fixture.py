#!/usr/bin/env python3
"""Writes a small cluster with a given binary, and archives it for the test `release_fixtures`.

The archive holds the configurations and data directories of nine killed nodes, and `expected.toml`
with the SHA-256 of every version that must be readable, the trash, the quotas, the tokens and the
signed URLs. The same workload runs before and after the Raft snapshots, so both they and the
write-ahead logs hold each kind of state. A log node and a storage node are killed early, so the
replicas differ. The mount needs root.
"""

import argparse
import ctypes
import fcntl
import hashlib
import json
import os
import random
import signal
import subprocess
import tarfile
import tempfile
import time
import tomllib
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import IO, Any

MIB = 1 << 20
MNT_FORCE, MNT_DETACH = 1, 2
TIMEOUT_SECONDS = 300
LOG_NODE_COUNT = 3
# Six storage nodes form coded groups.
NODE_COUNT = LOG_NODE_COUNT + 6


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.5)


def generate_data(length: int) -> bytes:
    """Repeats a random pattern of prime length, so that the archive stays small."""
    return (random.randbytes(251) * (length // 251 + 1))[:length]


class Cluster:
    def __init__(self, binary: Path, directory: Path, cleanup: ExitStack) -> None:
        self.command = [str(binary), "--config", str(directory / "client.toml")]
        self.directory, self.cleanup = directory, cleanup
        # Certificates would expire. Without retention, only pins and tags keep old versions.
        self.start_nodes(
            f"--nodes {NODE_COUNT} --log-nodes {LOG_NODE_COUNT} "
            "--no-tls --retention 0s --history-size 0 --lease-timeout 1h"
        )
        cleanup.callback(self.run_command, f"cluster down --dir {directory}")
        self.mount_point = directory / "mount"
        self.mount_point.mkdir()
        self.spawn_command(f"mount {self.mount_point}")
        # A child process would close the script's locked files, which waits for the killed nodes.
        cleanup.callback(ctypes.CDLL(None).umount2, bytes(self.mount_point), MNT_FORCE | MNT_DETACH)
        wait_until("the store is mounted", self.mount_point.is_mount)
        self.gateway_url = self.spawn_command("gateway --listen 127.0.0.1:0").readline().decode()

    def start_nodes(self, options: str = "") -> None:
        self.run_command(f"cluster up --dir {self.directory} {options}")
        self.wait_until_healthy()

    def wait_until_healthy(self) -> None:
        wait_until("the cluster is healthy", lambda: self.is_successful("status --check"))

    def kill_node(self, index: int) -> Path:
        """Returns the data directory."""
        node = json.loads((self.directory / "cluster.json").read_text())["nodes"][index]
        os.kill(node["pid"], signal.SIGKILL)
        return Path(node["data_directory"])

    def run_command(self, arguments: str, data: bytes = b"") -> str:
        return subprocess.check_output([*self.command, *arguments.split()], input=data).decode()

    def is_successful(self, arguments: str) -> bool:
        command = [*self.command, *arguments.split()]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    def spawn_command(self, arguments: str) -> IO[bytes]:
        process = subprocess.Popen([*self.command, *arguments.split()], stdout=subprocess.PIPE)
        self.cleanup.enter_context(process)
        self.cleanup.callback(process.kill)
        assert process.stdout is not None
        return process.stdout

    def record_expectation(self, table: str, **fields: str | int | bool) -> None:
        lines = [
            f"{key} = {json.dumps(value, ensure_ascii=False)}" for key, value in fields.items()
        ]
        with (self.directory / "expected.toml").open("a") as output:
            output.write("\n".join([f"[[{table}]]", *lines, "\n"]))

    def fetch_report(self, url: str) -> Any:
        return json.loads(self.fetch_content(url))

    def fetch_content(self, url: str) -> bytes:
        token = tomllib.loads((self.directory / "client.toml").read_text())["token"]
        headers = {"Authorization": f"Bearer {token}"}
        request = urllib.request.Request(self.gateway_url.strip() + url, headers=headers)
        with urllib.request.urlopen(request) as response:
            return bytes(response.read())


class File:
    """Applies each change to the cluster and to a model of the content."""

    def __init__(self, cluster: Cluster, path: str, content: bytes = b"") -> None:
        self.cluster, self.path, self.content = cluster, path, content
        cluster.run_command(f"create {path} --exist-ok")
        self.version: int = json.loads(cluster.run_command(f"stat {path} --json"))["version"]

    def commit_change(self, arguments: str, content: bytes, data: bytes = b"") -> None:
        self.version, self.content = int(self.cluster.run_command(arguments, data)), content

    def write_range(self, offset: int, length: int) -> None:
        data = generate_data(length)
        content = self.content[:offset].ljust(offset, b"\0") + data
        content += self.content[offset + length :]
        self.commit_change(f"write {self.path} --offset {offset}", content, data)

    def append_data(self, length: int) -> None:
        data = generate_data(length)
        self.commit_change(f"append {self.path}", self.content + data, data)

    def set_size(self, size: int) -> None:
        content = self.content[:size].ljust(size, b"\0")
        self.commit_change(f"truncate {self.path} --size {size}", content)

    def add_tag(self, name: str, options: str = "") -> None:
        self.cluster.run_command(f"tag add {self.path} {name} {options}")
        self.expect_content(f"@{name}")

    def expect_content(self, suffix: str = "") -> None:
        """Records that the path with `suffix` must name the current version."""
        self.record_version("versions", self.path + suffix)

    def record_version(self, table: str, path: str) -> None:
        sha256 = hashlib.sha256(self.content).hexdigest()
        self.cluster.record_expectation(table, path=path, version=self.version, sha256=sha256)

    def sign_url(self) -> None:
        report = self.cluster.fetch_report(f"/api/sign{self.path}?ttl=7d")
        self.cluster.record_expectation(
            "signed_urls",
            url=report["url"].removeprefix(self.cluster.gateway_url.strip()),
            signed_unix_ms=time.time_ns() // 1_000_000,
            sha256=hashlib.sha256(self.content).hexdigest(),
        )


def write_held_versions(cluster: Cluster, directory: str) -> None:
    file = File(cluster, f"{directory}/grid")
    file.write_range(0, 1000)
    file.write_range(17, 5 * MIB)
    file.add_tag("step-1")
    tagged_content = file.content
    file.write_range(MIB - 100, 300_000)
    file.add_tag("step-2", "--ttl 72h --rank 0 --rank-count 1")
    file.write_range(4000, 40_000)
    file.sign_url()
    file.expect_content(f"@{file.version}")
    file.write_range(30_000, 20_000)
    file.write_range(40 * MIB, 1)
    # This reader blocks on its pipe, and so keeps its pin.
    cluster.spawn_command(f"read {file.path}").read(1)
    file.expect_content(f"@{file.version}")
    file.set_size(100)
    file.commit_change(f"restore {file.path}@step-1 --fence", tagged_content)
    file.set_size(3 * MIB + 5)
    file.append_data(5000)
    file.expect_content()

    cluster.run_command(f"clone {file.path}@step-1 {directory}/temporary")
    cluster.run_command(f"mv {directory}/temporary {directory}/münchen/clone")
    clone = File(cluster, f"{directory}/münchen/clone", tagged_content)
    clone.write_range(2 * MIB, 777)
    clone.expect_content()
    wait_until("version 1 has expired", lambda: not cluster.is_successful(f"read {file.path}@1"))


def write_retained_history(cluster: Cluster, directory: str) -> None:
    file = File(cluster, f"{directory}/history")
    cluster.run_command(f"retention {file.path} --retention 72h")
    for _ in range(8):
        file.write_range(random.randrange(10_000), random.randrange(1, 5000))
        file.expect_content(f"@{file.version}")
    file.expect_content()
    File(cluster, f"{directory}/empty").expect_content()
    File(cluster, f"{directory}/removed").write_range(0, 10_000)
    cluster.run_command(f"rm {directory}/removed")


def write_compacted_file(cluster: Cluster, directory: str) -> None:
    def is_compacted() -> bool:
        return bool(cluster.fetch_report(f"/api/fragments{file.path}")["fragment_counts"] == [1])

    file = File(cluster, f"{directory}/compacted")
    file.write_range(0, 200_000)
    for index in range(100):
        file.write_range(random.randrange(199_000), random.randrange(1, 500))
        if index == 50:
            file.add_tag("fragmented")
    wait_until("the file is compacted", is_compacted)
    file.write_range(1234, 10)
    file.expect_content()


def write_sealed_file(cluster: Cluster) -> None:
    """The cluster must be empty. A later write takes one block out of the extent."""

    def is_sealed() -> bool:
        status = json.loads(cluster.run_command("status --json"))
        return bool(status["sealed_bytes"] == 8 * MIB)

    file = File(cluster, "/sealed")
    for _ in range(16):
        file.append_data(MIB // 2)
    file.add_tag("cold")
    cluster.run_command("settings --seal-after 0s")
    wait_until("the file is sealed", is_sealed)
    cluster.run_command("settings --seal-after 30m")
    file.write_range(3 * MIB + 7, 100)
    file.expect_content()


def write_partly_released_piece(cluster: Cluster) -> None:
    """The cluster must hold only the sealed file."""

    def is_released() -> bool:
        space = json.loads(cluster.run_command("status --json"))["space"]
        return bool(space["stored_bytes"] == 9 * MIB * 3 // 2)

    file = File(cluster, "/released")
    file.write_range(0, MIB)
    file.write_range(MIB // 4, MIB // 2)
    wait_until("only the shards of the visible bytes remain", is_released)
    file.expect_content()


def write_replaced_file(cluster: Cluster, directory: str) -> None:
    file, replacement = File(cluster, f"{directory}-replaced"), File(cluster, "/replacement")
    file.write_range(0, 50_001)
    # An inline write, whose pack stays open.
    file.write_range(100, 100)
    cluster.run_command(f"tag add {file.path} kept")
    cluster.run_command(f"mv {replacement.path} {file.path} --replace")
    file.record_version("trashed_versions", f"{file.path}@kept")


def write_tagged_tree(cluster: Cluster, directory: str) -> None:
    """Leaves directory tags, links, a nested quota, and a removed directory in the trash."""
    top = f"{directory}-tree"
    paths = [f"{top}/{name}" for name in ["changed", "inner/kept", "removed/deep/file"]]
    changed, kept, removed = (File(cluster, path) for path in paths)
    cluster.run_command(f"quota set {top} --bytes 1MiB --files 100")
    cluster.run_command(f"quota set {top}/inner --bytes 100KiB")
    cluster.run_command(f"trash policy {top} --all-files --retention 72h")
    for file in [changed, kept, removed]:
        file.append_data(20_000)
    cluster.run_command(f"ln --symbolic inner/kept {top}/link")
    for name in ["ended", "first"]:
        cluster.run_command(f"tag add {top} {name}")
    for file in [changed, kept, removed]:
        file.record_version("versions", file.path.replace(top, f"{top}@first"))
    kept.record_version("versions", f"{top}@first/link")
    cluster.run_command(f"tag rm {top} ended")
    cluster.record_expectation("ended_tags", path=f"{top}@ended/changed")

    changed.append_data(3000)
    cluster.run_command(f"rm -r {top}/removed")
    removed.record_version("trashed_versions", f"{removed.path}@{removed.version}")
    cluster.run_command(f"tag add {top} second --ttl 72h")
    changed.record_version("versions", f"{top}@second/changed")
    cluster.record_expectation("quotas", path=top, max_bytes=MIB, used_bytes=43_000)
    cluster.record_expectation("quotas", path=f"{top}/inner", max_bytes=102_400, used_bytes=20_000)


def write_through_mount(cluster: Cluster, directory: str) -> None:
    """Leaves an owner, a mode, a renamed directory, locks and an open file without a path."""
    root = cluster.mount_point / f"{directory[1:]}-mount"
    (root / "old").mkdir(parents=True)
    content = generate_data(6000)
    (root / "old/owned").write_bytes(content)
    os.chown(root / "old/owned", 1234, 5678)
    (root / "old/owned").chmod(0o640)
    (root / "old").rename(root / "new")
    file = File(cluster, f"{directory}-mount/new/owned", content)
    file.expect_content()
    cluster.record_expectation("owners", path=file.path, user_id=1234, group_id=5678, mode=0o640)
    cluster.fetch_content(f"/files{file.path}")

    # These descriptors stay open until the script exits, after the mount has been killed.
    locked, unlinked = (os.open(root / name, os.O_RDWR | os.O_CREAT) for name in "ab")
    fcntl.flock(locked, fcntl.LOCK_EX)
    fcntl.lockf(locked, fcntl.LOCK_SH, 100, 10)
    os.write(unlinked, b"unlinked")
    (root / "b").unlink()
    cluster.spawn_command(f"tag add {file.path} incomplete --rank 0 --rank-count 2 --timeout 1h")


def write_tokens(cluster: Cluster, name: str) -> None:
    for token_name, is_revoked in [(name, True), (f"{name}-valid", False)]:
        token = cluster.run_command(f"token create {token_name} --role reader").strip()
        if is_revoked:
            cluster.run_command(f"token revoke {token_name}")
        cluster.record_expectation("tokens", name=token_name, token=token, is_revoked=is_revoked)


def write_cluster(cluster: Cluster) -> None:
    def run_workload(name: str) -> None:
        for write_files in [write_held_versions, write_retained_history, write_compacted_file]:
            write_files(cluster, f"/{name}")
        write_replaced_file(cluster, f"/{name}")
        write_tagged_tree(cluster, f"/{name}")
        write_through_mount(cluster, f"/{name}")
        write_tokens(cluster, name)

    write_sealed_file(cluster)
    write_partly_released_piece(cluster)
    cluster.run_command("settings --max-index-size 3GiB")
    run_workload("snapshot")
    # A new log node receives a snapshot of every Raft group, and a new storage node stores
    # rebuilt shards without their released chunks.
    for index in range(LOG_NODE_COUNT + 1):
        cluster.kill_node(index).rename(cluster.directory / f"replaced-{index}")
        wait_until("the node is down", lambda: not cluster.is_successful("status --check"))
        cluster.start_nodes()
    run_workload("log")
    cluster.wait_until_healthy()
    for index in [0, NODE_COUNT - 1]:
        cluster.kill_node(index)
    cluster.run_command("settings --replacement-timeout 7m")
    cluster.record_expectation("settings", max_index_bytes=3 << 30, replacement_seconds=7 * 60)
    write_retained_history(cluster, "/majority")
    write_tokens(cluster, "majority")
    file = File(cluster, "/majority/large")
    file.write_range(0, 100_000)
    file.expect_content()
    for index in range(1, NODE_COUNT - 1):
        cluster.kill_node(index)


def archive_cluster(directory: Path, output_path: Path) -> None:
    for config in directory.glob("nodes/*.toml"):
        config.write_text(config.read_text().replace(f"{directory}/", ""))
    # Nodes take files with other change times for a copy. Only a simulated disk can restore them.
    with (directory / "expected.toml").open("a") as output:
        output.write("[change_times_ns]\n")
        for path in sorted(directory.glob("data/**/*")):
            if path.is_file():
                output.write(f'"{path.relative_to(directory)}" = {path.stat().st_ctime_ns}\n')
    with tarfile.open(output_path, "w:xz", preset=9) as archive:
        for name in ["expected.toml", "client.toml", "nodes", "data"]:
            archive.add(directory / name, name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the piecelog executable of the release")
    parser.add_argument("output", type=Path, help="crates/server/tests/releases/VERSION.tar.xz")
    arguments = parser.parse_args()
    random.seed(1)
    with tempfile.TemporaryDirectory() as directory:
        with ExitStack() as cleanup:
            write_cluster(Cluster(arguments.binary, Path(directory), cleanup))
        archive_cluster(Path(directory), arguments.output)


if __name__ == "__main__":
    main()
