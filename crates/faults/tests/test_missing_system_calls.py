"""Nodes on a kernel or file system that refuses a system call."""

import os
import subprocess

import pytest
from cluster_fixtures import Cluster, wait_until

import piecelog

DATA = bytes(range(256)) * 100


def start_nodes_without(cluster, system_call, error, log_path):
    """Returns the exit code of `cluster up`. The tracer lives as long as the nodes."""
    tracer = ["strace", "-Df", "-o", os.devnull, "--seccomp-bpf", f"--trace={system_call}"]
    command = [*tracer, f"--inject={system_call}:error={error}", "piecelog", "cluster", "up"]
    with log_path.open("w") as log:
        command += ["--dir", cluster.directory]
        return subprocess.run(command, stdout=log, stderr=log, check=False).returncode


def read_node_logs(cluster):
    return "".join(path.read_text() for path in cluster.directory.rglob("node-*.log"))


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(tmp_path / "cluster")
    yield cluster
    cluster.stop()


@pytest.mark.parametrize(
    ("system_call", "error", "expected_message"),
    [
        ("io_uring_setup", "EPERM", "io_uring is unavailable"),
        ("io_uring_enter", "EPERM", "io_uring is unavailable"),
        ("fallocate", "EOPNOTSUPP", "cannot punch holes"),
    ],
)
def test_nodes_with_pieces_work_without(cluster, tmp_path, system_call, error, expected_message):
    data_directories = list(cluster.directory.glob("data/node-*"))
    with piecelog.connect(cluster.config) as client:
        client.create("/file").append(DATA)
    wait_until(lambda: all(any(path.glob("pieces/*.volume")) for path in data_directories))
    cluster.stop()
    assert start_nodes_without(cluster, system_call, error, tmp_path / "output") == 0
    with piecelog.connect(cluster.config) as client:
        file = client.open("/file")
        file.append(DATA)
        assert file.read(0, 3 * len(DATA)).data == 2 * DATA
    assert expected_message in read_node_logs(cluster)


def test_an_empty_disk_that_cannot_punch_holes_is_refused(cluster, tmp_path):
    cluster.stop()
    assert start_nodes_without(cluster, "fallocate", "EOPNOTSUPP", tmp_path / "output") == 1
    assert "cannot punch holes" in read_node_logs(cluster)
