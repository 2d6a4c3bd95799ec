"""A node with two real file systems, one of which fails."""

import fcntl
import json
import os
import random
import re
import resource
import struct
import subprocess
from contextlib import ExitStack

import pytest
from cluster_fixtures import Cluster, wait_until

import piecelog

EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
DATA = random.Random(1).randbytes(20 << 20)
WRITE_BYTES = 64 << 10

pytestmark = [
    pytest.mark.skipif(
        not os.access("/dev/loop-control", os.W_OK), reason="needs to create loop devices"
    ),
    pytest.mark.xdist_group("loop_devices"),
]


@pytest.fixture
def disks(tmp_path):
    directories = [tmp_path / f"disk-{index}" for index in range(2)]
    with ExitStack() as stack:
        for directory in directories:
            directory.mkdir()
            image = directory.with_suffix(".image")
            subprocess.run(["mkfs.ext4", "-q", image, "2G"], check=True)
            stack.callback(image.unlink)
            subprocess.run(["mount", "-o", "loop,noinit_itable", image, directory], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", directory], check=True)
        yield directories


@pytest.fixture
def cluster(tmp_path, disks):
    """Node 0 has pieces of /grid on both disks."""
    cluster = Cluster(tmp_path / "cluster")
    cluster.stop()
    subprocess.run(["cp", "-aT", cluster.directory / "data/node-0", disks[0]], check=True)
    config = cluster.directory / "nodes/node-0.toml"
    setting = f"data_directories = {json.dumps(list(map(str, disks)))}"
    config.write_text(re.sub("data_directories = .*", setting, config.read_text()))
    cluster.start()
    with piecelog.connect(cluster.config) as client:
        file = client.create("/grid")
        for offset in range(0, len(DATA), WRITE_BYTES):
            file.write(offset, DATA[offset : offset + WRITE_BYTES])
    wait_until(lambda: has_three_copies(cluster))
    assert all(list(disk.glob("pieces/*.volume")) for disk in disks)
    yield cluster
    cluster.stop()


def run_command(cluster, name):
    command = ["piecelog", name, "--json"]
    result = subprocess.run(
        command, env=cluster.get_environment(), stdout=subprocess.PIPE, check=False
    )
    return json.loads(result.stdout)


def has_three_copies(cluster):
    report = run_command(cluster, "fsck")
    return report.get("verified_bytes", 0) >= 3 * len(DATA) and not (
        report["damaged_files"] or report["pending_piece_count"]
    )


def reports_failure(cluster, disk):
    return any(f'"{disk}' in problem for problem in run_command(cluster, "status")["problems"])


def fail_disk(disk):
    """Makes every later operation on the file system fail with EIO."""
    descriptor = os.open(disk, os.O_RDONLY)
    fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    os.close(descriptor)


def test_the_pieces_of_a_dead_disk_are_replaced_without_being_read(cluster, disks):
    def has_all_pieces():
        content = b"".join(path.read_bytes() for path in disks[0].glob("pieces/*.volume"))
        blocks = {content[offset : offset + 16] for offset in range(0, len(content), 4096)}
        return all(DATA[offset : offset + 16] in blocks for offset in range(0, len(DATA), 4096))

    assert not has_all_pieces()
    fail_disk(disks[1])
    wait_until(lambda: reports_failure(cluster, disks[1]))
    wait_until(has_all_pieces)
    with piecelog.connect(cluster.config) as client:
        client.create("/next").write(0, DATA)
    wait_until(lambda: has_three_copies(cluster))


@pytest.mark.parametrize("disk_index", [0, 1])
@pytest.mark.parametrize("is_readable", [False, True])
def test_a_node_starts_without_a_failed_disk(cluster, disks, disk_index, is_readable):
    cluster.stop()
    if is_readable:
        command = ["mount", "-o", "remount,ro", disks[disk_index]]
        wait_until(lambda: subprocess.run(command, check=False).returncode == 0)
    else:
        fail_disk(disks[disk_index])
    cluster.start()
    assert reports_failure(cluster, disks[disk_index])
    wait_until(lambda: has_three_copies(cluster))


def test_a_lack_of_file_descriptors_is_not_corruption(cluster):
    # After the second restart, no node has a volume open.
    for _ in range(2):
        cluster.stop()
        cluster.start()
    nodes = json.loads((cluster.directory / "cluster.json").read_text())["nodes"]
    with piecelog.connect(cluster.config, timeout=10) as client:
        file = client.open("/grid")
        file.write(len(DATA), DATA[:6000])
        limits = resource.prlimit(nodes[0]["pid"], resource.RLIMIT_NOFILE)
        for node in nodes:
            resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, (3, limits[1]))
        with pytest.raises(piecelog.UnavailableError):
            file.read(0, WRITE_BYTES)
        for node in nodes:
            resource.prlimit(node["pid"], resource.RLIMIT_NOFILE, limits)
        statuses = [node["storage"] for node in run_command(cluster, "status")["nodes"]]
        assert [status["corrupt_piece_count"] for status in statuses] == [0, 0, 0]
        assert file.read(0, len(DATA)).data == DATA
