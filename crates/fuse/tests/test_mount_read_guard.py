"""Calls that Linux answers from its cache reflect every write, without any other call before them."""

import ctypes
import fcntl
import mmap
import os
import platform
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from mount_calls import (
    IOCB_CMD_PREAD,
    MIB,
    allow_refusal,
    copy_range,
    read_with_sendfile,
    submit_call,
)

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or platform.machine() != "x86_64",
    reason="fanotify needs root, and the mount restarts calls only on x86-64",
)


@pytest.fixture(params=[("", "r+b"), ("", "a+b"), ("@", "rb")], ids=["update", "append", "latest"])
def source(request, path, file):
    """A descriptor that reads the latest version of a file of three bytes."""
    suffix, mode = request.param
    file.write(0, b"old")
    with open(f"{path}{suffix}", mode, buffering=0) as stream:
        yield stream.fileno()


def test_copy_at_the_old_end_returns_the_appended_bytes(source, path, file):
    os.lseek(source, 3, os.SEEK_SET)
    for index in range(20):
        offset = file.append(bytes([index])).offset
        assert copy_range(source, path, offset if index >= 10 else None, MIB) == bytes([index])
        assert copy_range(source, path, offset + 1, MIB) == b""
        assert copy_range(source, path, 0, 0) == b""


def test_threads_copy_their_appends_through_one_descriptor(source, path, file):
    def append_and_copy(index):
        with path.with_name(f"copy{index}").open("w+b") as target:
            for count in range(30):
                offset = file.append(bytes([index, count])).offset
                assert os.copy_file_range(source, target.fileno(), 2, offset, 0) == 2
                assert os.pread(target.fileno(), 2, 0) == bytes([index, count])

    with ThreadPoolExecutor(6) as executor:
        list(executor.map(append_and_copy, range(6)))


def test_sendfile_and_splice_do_not_end_at_the_old_size(source, file):
    reader, writer = os.pipe()
    with open(reader), open(writer, "w"):
        for _ in range(5):
            with allow_refusal():
                assert os.sendfile(writer, source, file.append(b"x").offset, 1) == 1
            with allow_refusal():
                assert os.splice(source, writer, 1, file.append(b"x").offset) == 1


def test_sendfile_returns_no_mapped_page_that_another_machine_has_overwritten(source, file):
    with mmap.mmap(source, 3, access=mmap.ACCESS_COPY) as mapping:
        for data in (b"one", b"two", b"new"):
            assert mapping[:] != data
            file.write(0, data)
            with allow_refusal():
                assert read_with_sendfile(source) == data


def test_asynchronous_direct_read_does_not_end_at_the_old_size(source, file):
    buffer = ctypes.create_string_buffer(3)
    fcntl.fcntl(source, fcntl.F_SETFL, os.O_DIRECT)
    for data in (b"one", b"two", b"new"):
        assert submit_call(IOCB_CMD_PREAD, source, buffer, file.append(data).offset) == 3
        assert buffer.raw == data


def test_copy_waits_for_a_paused_mount(start_mount, file):
    mount = start_mount()
    path = mount.path / file.path[1:]
    with path.open("r+b") as source, path.with_name("copy").open("wb") as target:
        mount.process.send_signal(signal.SIGSTOP)
        try:
            file.write(0, b"new")
        finally:
            threading.Timer(0.5, mount.process.send_signal, [signal.SIGCONT]).start()
        assert os.copy_file_range(source.fileno(), target.fileno(), MIB) == 3


def test_copy_under_a_debugger_does_not_end_at_the_old_size(path, file, cluster):
    script = """import os, sys, piecelog
source, target = (os.open(sys.argv[1] + suffix, os.O_RDWR | os.O_CREAT) for suffix in ("", "2"))
piecelog.connect().open(sys.argv[2]).write(0, b"new")
os.copy_file_range(source, target, 3)"""
    command = ["strace", "-o", os.devnull, sys.executable, "-c", script, path, file.path]
    result = subprocess.run(
        command, env=cluster.get_environment(), capture_output=True, timeout=60, check=False
    )
    assert b"PermissionError" in result.stderr and file.read().data == b"new"


def test_copy_of_cached_pages_to_another_mount_returns(paths, file):
    file.write(0, b"old")
    with paths[0].open("r+b") as stream, mmap.mmap(stream.fileno(), 3, mmap.MAP_PRIVATE) as mapping:
        assert mapping[:] == b"old"
        with allow_refusal():
            assert copy_range(stream.fileno(), paths[1], 0, 3) == b"old"


def test_copy_is_current_after_a_restart_that_the_kernel_refused(path, file):
    with path.open("r+b") as stream:
        for _ in range(10):
            file.write(0, b"old")
            # The ranges overlap only at the updated size.
            with pytest.raises(OSError, match="Invalid argument"):
                os.copy_file_range(stream.fileno(), stream.fileno(), 3, 0, 1)
            stream.truncate(0)
            file.write(0, b"new")
            assert copy_range(stream.fileno(), path, 0, MIB) == b"new"
            stream.truncate(0)


@pytest.mark.parametrize("is_truncated", [False, True])
def test_copy_is_current_after_a_refused_restart_and_a_concurrent_update(path, file, is_truncated):
    with (
        path.open("r+b") as stream,
        path.with_name("copy").open("wb") as target,
        ThreadPoolExecutor(1) as executor,
    ):
        source = stream.fileno()
        for index in range(200):
            file.write(0, b"old")
            with pytest.raises(OSError, match="Invalid argument"):
                os.copy_file_range(source, source, 3, 0, 1)
            if is_truncated:
                stream.truncate(0)
            offset = file.append(b"new").offset
            update = executor.submit(os.fstat, source)
            time.sleep(index * 5e-6)
            assert os.copy_file_range(source, target.fileno(), 3, offset) == 3
            update.result()
            stream.truncate(0)
