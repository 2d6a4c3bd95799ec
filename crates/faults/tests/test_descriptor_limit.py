"""Nodes whose limit of open descriptors is below their default limit of client connections."""

import subprocess
from contextlib import ExitStack, suppress

from cluster_fixtures import Cluster

import piecelog

DESCRIPTOR_LIMIT = 256


def test_client_connections_leave_descriptors_for_files(tmp_path, request, monkeypatch):
    monkeypatch.setenv("PIECELOG_NODE_THREADS", "2")
    cluster = Cluster(tmp_path / "cluster")
    request.addfinalizer(cluster.stop)
    cluster.stop()
    command = ["piecelog", "cluster", "up", "--dir", cluster.directory]
    subprocess.run(["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *command], check=True)
    data = bytes(range(256)) * 4096
    with piecelog.connect(cluster.config, timeout=30) as client, ExitStack() as stack:
        file = client.create("/grid")
        file.append(data)
        with suppress(piecelog.Error):
            for _ in range(DESCRIPTOR_LIMIT):
                other_client = stack.enter_context(piecelog.connect(cluster.config, timeout=3))
                other_client.open("/grid").write(0, data[: 64 << 10])
        for _ in range(150):
            file.append(data)
        assert file.read(0, 151 * len(data)).data == 151 * data
