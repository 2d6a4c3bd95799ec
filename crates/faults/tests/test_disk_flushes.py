"""Counts the cache flushes of block devices, because killing a process or a VM keeps direct writes."""

import os
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest
from cluster_fixtures import Cluster

import piecelog

# The index in Linux's Documentation/block/stat.rst.
COMPLETED_FLUSHES_INDEX = 15

pytestmark = [
    pytest.mark.skipif(
        not os.access("/dev/loop-control", os.W_OK), reason="needs to create loop devices"
    ),
    pytest.mark.xdist_group("loop_devices"),
]


@pytest.fixture
def loop_cluster(tmp_path):
    """A cluster in which each node has an ext4 file system on a loop device of its own."""
    with ExitStack() as stack:
        for index in range(3):
            image, directory = tmp_path / f"disk-{index}", tmp_path / f"cluster/data/node-{index}"
            directory.mkdir(parents=True)
            subprocess.run(["mkfs.ext4", "-q", image, "8G"], check=True)
            stack.callback(image.unlink)
            subprocess.run(["mount", "-o", "loop,noinit_itable", image, directory], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        cluster = Cluster(tmp_path / "cluster")
        stack.callback(cluster.stop)
        yield cluster


def read_flush_count(directory):
    device = directory.stat().st_dev
    statistics = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text()
    return int(statistics.split()[COMPLETED_FLUSHES_INDEX])


def test_two_pieces_and_two_logs_are_flushed_before_each_acknowledgement(loop_cluster):
    directories = list((loop_cluster.directory / "data").iterdir())
    with piecelog.connect(loop_cluster.config) as client:
        file = client.create("/grid")
        for byte_count in [100, 4096, 4097, 40_000, 900_000] * 25:
            initial_count = sum(map(read_flush_count, directories))
            file.write(0, os.urandom(byte_count))
            # The logs hold the data of an inline write, which has no piece yet.
            expected_count = 2 if byte_count <= 4096 else 4
            assert sum(map(read_flush_count, directories)) - initial_count >= expected_count
