"""Durability on block devices, because killing a process keeps the page cache and direct writes."""

import fcntl
import os
import random
import struct
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from cluster_fixtures import Cluster, wait_until

import piecelog

# The index in Linux's Documentation/block/stat.rst.
COMPLETED_FLUSHES_INDEX = 15
# The ioctl of ext4 that stops all I/O, and its flag that discards the unwritten journal.
SHUTDOWN_REQUEST, NO_LOG_FLUSH = 0x8004587D, 2
WRITER_COUNT, MAX_WRITE_BYTES = 8, 300_000

pytestmark = [
    pytest.mark.skipif(
        not os.access("/dev/loop-control", os.W_OK), reason="needs to create loop devices"
    ),
    pytest.mark.xdist_group("loop_devices"),
]


def mount_image(image, directory):
    subprocess.run(["mount", "-o", "loop,noinit_itable", image, directory], check=True)


def list_disks(tmp_path):
    return [(tmp_path / f"disk-{i}", tmp_path / f"cluster/data/node-{i}") for i in range(3)]


@pytest.fixture
def loop_cluster(tmp_path):
    """A cluster in which each node has an ext4 file system on a loop device of its own."""
    with ExitStack() as stack:
        for image, directory in list_disks(tmp_path):
            directory.mkdir(parents=True)
            subprocess.run(["mkfs.ext4", "-q", image, "8G"], check=True)
            stack.callback(image.unlink)
            mount_image(image, directory)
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


def cut_power(cluster, disks):
    """Discards everything that the file systems have not passed to their devices."""
    for _, directory in disks:
        descriptor = os.open(directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUTDOWN_REQUEST, struct.pack("I", NO_LOG_FLUSH))
        os.close(descriptor)
    for index in range(len(disks)):
        with suppress(ProcessLookupError):
            cluster.kill_node(index)
    for image, directory in disks:
        command = ["umount", "--quiet", directory]
        wait_until(lambda command=command: subprocess.run(command, check=False).returncode == 0)
        mount_image(image, directory)


def test_acknowledged_writes_survive_power_losses_of_all_nodes(loop_cluster, tmp_path):
    acknowledged = {}

    def write_until_stopped(file, path, first_index):
        for index in range(first_index, 1 << 20, WRITER_COUNT):
            data = os.urandom(round(MAX_WRITE_BYTES ** random.uniform(0.5, 1)))
            if is_stopped:
                return
            file.write(index * MAX_WRITE_BYTES, data)
            acknowledged[path, index * MAX_WRITE_BYTES] = data

    for round_number in [1, 2]:
        is_stopped = False
        with (
            piecelog.connect(loop_cluster.config) as client,
            ThreadPoolExecutor(WRITER_COUNT) as executor,
        ):
            path = f"/grid-{round_number}"
            file = client.create(path)
            writers = [
                executor.submit(write_until_stopped, file, path, i) for i in range(WRITER_COUNT)
            ]
            try:
                wait_until(lambda count=300 * round_number: len(acknowledged) >= count)
                cut_power(loop_cluster, list_disks(tmp_path))
            finally:
                is_stopped = True
            loop_cluster.start()
            for writer in writers:
                writer.result()
        with piecelog.connect(loop_cluster.config) as client:
            for (path, offset), data in acknowledged.items():
                assert client.open(path).read(offset, len(data)).data == data, (path, offset)
