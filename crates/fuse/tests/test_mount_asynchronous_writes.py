"""Writes through `io_submit` and io_uring change only their own range."""

import ctypes
import errno
import fcntl
import mmap
import os
import platform
import subprocess
from contextlib import suppress
from pathlib import Path

import pytest
from mount_calls import IOCB_CMD_PWRITE, WITHOUT_PTRACE, open_failing, submit_call

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="system call numbers differ")
MAX_FILE_BYTES = 1 << 50
NEEDS_STACKS = pytest.mark.skipif(os.geteuid() != 0, reason="only root can read kernel stacks")


def assert_failure_keeps_an_append(mount, file, flags, offset):
    """After the failure, Linux asks to truncate the file to its cached size."""
    file.write(0, b"old")
    descriptor = os.open(f"{mount.path}{file.path}", flags | os.O_DIRECT)
    # The close repeats the refusal of a write.
    with suppress(PermissionError), open(descriptor, "wb") as stream:
        file.append(b"new")
        buffer = ctypes.create_string_buffer(3)
        assert submit_call(IOCB_CMD_PWRITE, stream.fileno(), buffer, offset) < 0
    assert file.read() == (2, b"oldnew")


def test_refused_append_removes_no_data(start_mount, file):
    assert_failure_keeps_an_append(start_mount(), file, os.O_WRONLY | os.O_APPEND, 0)


@pytest.mark.parametrize("options", [[], ["--allow-split-calls"]])
def test_failed_write_removes_no_data(start_mount, file, options):
    assert_failure_keeps_an_append(start_mount(*options), file, os.O_RDWR, MAX_FILE_BYTES)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root has a capability to drop")
@pytest.mark.parametrize("options", [[], ["--allow-split-calls"]])
def test_failed_write_of_an_unknown_caller_removes_no_data(start_mount, file, options):
    mount = start_mount(*options, launcher=WITHOUT_PTRACE)
    assert_failure_keeps_an_append(mount, file, os.O_WRONLY, MAX_FILE_BYTES)


@pytest.mark.parametrize("offset", [0, 100])
def test_append_flag_overwrites_no_data(path, file, offset):
    with path.open("wb") as stream:
        file.append(b"old")
        buffer = ctypes.create_string_buffer(b"new", 3)
        assert submit_call(IOCB_CMD_PWRITE, stream.fileno(), buffer, offset, os.RWF_APPEND) == 3
    assert file.read().data == b"oldnew"


@pytest.mark.parametrize("options", [[], ["--allow-split-calls"]])
@pytest.mark.parametrize("arguments", [[], pytest.param(["append"], marks=NEEDS_STACKS)])
def test_write_does_not_take_the_arguments_of_an_unrelated_call(
    start_mount, file, tmp_path, options, arguments
):
    program = tmp_path / "delayed_write"
    source = Path(__file__).with_name("programs") / "delayed_write.c"
    subprocess.run(["cc", "-o", program, source], check=True)
    path = start_mount(*options).path / file.path[1:]
    expected = (0, 4096) if options else (errno.EPERM, 0)
    for _ in range(10):
        file.write(0, b"x" * 100_000)
        with path.open("r+b") if options else open_failing(path, "r+b", errno.EPERM) as stream:
            status = subprocess.run(
                [program, *arguments], stdout=stream, timeout=60, check=False
            ).returncode
            if status == 255:
                pytest.skip("io_uring is unavailable")
        assert (status, file.read().data.count(0)) == expected
        assert file.stat().size == 100_000


@pytest.mark.skipif(os.geteuid() != 0, reason="only root has a capability to drop")
@pytest.mark.parametrize("flags", [0, os.O_DIRECT])
def test_invalid_buffer_of_an_unknown_caller_removes_no_data(start_mount, file, flags):
    mount = start_mount("--allow-split-calls", launcher=WITHOUT_PTRACE)
    buffer = (ctypes.c_char * 3).from_address(mmap.PAGESIZE)
    with open(os.open(f"{mount.path}{file.path}", os.O_WRONLY | flags), "wb", 0) as stream:
        stream.write(b"older")
        stream.truncate(2)
        os.pwrite(stream.fileno(), b"d", 2)
        file.append(b"new")
        assert submit_call(IOCB_CMD_PWRITE, stream.fileno(), buffer, 100) == -errno.EFAULT
    assert file.read().data == b"oldnew"


@pytest.mark.skipif(os.geteuid() != 0, reason="only root has a capability to drop")
def test_invalid_buffer_of_an_unknown_caller_removes_no_data_under_a_lock(start_mount, file):
    mount = start_mount("--allow-split-calls", launcher=WITHOUT_PTRACE)
    buffer = (ctypes.c_char * 3).from_address(mmap.PAGESIZE)
    with open(f"{mount.path}{file.path}", "wb", 0) as stream:
        file.append(b"old")
        fcntl.flock(stream, fcntl.LOCK_EX)
        stream.truncate(0)
        file.append(b"new")
        assert submit_call(IOCB_CMD_PWRITE, stream.fileno(), buffer, 100) == -errno.EFAULT
    assert file.read().data == b"new"
