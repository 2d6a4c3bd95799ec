"""After SIGTERM or a lazy unmount, a mount serves all calls until its last file is closed."""

import mmap
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from cluster_fixtures import wait_until
from mount_calls import MIB, copy_range, is_mounted
from mount_process import Mount


def detach_mount(mount):
    command = ["fusermount3", "-uz"] if os.geteuid() else ["umount", "-l"]
    subprocess.run([*command, mount.path], check=True)


@pytest.fixture(params=[Mount.begin_termination, detach_mount])
def begin_shutdown(request):
    return request.param


@pytest.mark.parametrize(("suffix", "mode"), [("", "r+b"), ("@", "rb")])
def test_descriptor_follows_the_latest_version_after_the_termination(
    start_mount, begin_shutdown, file, suffix, mode
):
    file.write(0, b"old")
    mount = start_mount()
    path = mount.path / file.path[1:]
    with open(f"{path}{suffix}", mode, buffering=0) as source:
        directory = os.open(path.parent, os.O_RDONLY)
        begin_shutdown(mount)
        file.write(0, b"new data")
        assert source.seek(0, os.SEEK_END) == 8
        assert os.pread(source.fileno(), MIB, 0) == b"new data"
        detached_path = Path(f"/proc/self/fd/{directory}/grid")
        assert copy_range(source.fileno(), detached_path, 3, MIB) == b" data"
        os.close(directory)
        assert mount.process.poll() is None
    assert mount.process.wait(60) == 0


@pytest.mark.parametrize("_round", range(5))
def test_termination_shortens_and_fails_no_call(start_mount, begin_shutdown, file, _round):
    def append_and_read(stream):
        for _ in range(4):
            byte_counts.append(stream.write(bytes(2 * MIB)))
            byte_counts.append(len(os.pread(stream.fileno(), 2 * MIB, 0)))

    mount, byte_counts = start_mount(), []
    path = mount.path / file.path[1:]
    with ExitStack() as stack, ThreadPoolExecutor(4) as executor:
        streams = [stack.enter_context(path.open("a+b", buffering=0)) for _ in range(4)]
        results = executor.map(append_and_read, streams)
        wait_until(lambda: byte_counts)
        begin_shutdown(mount)
        list(results)
    assert byte_counts == [2 * MIB] * 32
    assert file.stat()[:2] == (16, 32 * MIB)
    assert mount.process.wait(60) == 0
    file.truncate(0)


def test_mapping_is_populated_after_the_termination(start_mount, begin_shutdown, file):
    file.write(0, b"x" * MIB)
    mount = start_mount()
    with open(f"{mount.path}{file.path}", "rb") as stream:
        begin_shutdown(mount)
        flags = mmap.MAP_PRIVATE | mmap.MAP_POPULATE
        mapping = mmap.mmap(stream.fileno(), 0, flags, mmap.PROT_READ)
    with mapping:
        assert mapping[:] == b"x" * MIB
    assert mount.process.wait(60) == 0


def test_working_directory_does_not_delay_the_exit(start_mount):
    mount = start_mount()
    directory = os.open(mount.path, os.O_PATH)
    try:
        mount.stop()
    finally:
        os.close(directory)


def test_job_creates_no_local_file_while_its_mount_terminates(start_mount, client, file):
    mount = start_mount()
    name = f"output-{mount.tag}"
    with open(f"{mount.path}{file.path}", "wb"):
        mount.begin_termination()
        with pytest.raises(subprocess.TimeoutExpired):
            mount.process.wait(0.5)
        (mount.path / name).write_bytes(b"data")
    assert mount.process.wait(60) == 0
    assert not is_mounted(mount.path) and list(mount.path.iterdir()) == []
    assert client.open(f"/{name}").read().data == b"data"
