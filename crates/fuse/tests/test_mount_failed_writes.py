"""After a failed asynchronous write, Linux asks to truncate the file to its cached size."""

import ctypes
import os
import platform

import pytest
from mount_calls import IOCB_CMD_PWRITE, WITHOUT_PTRACE, submit_call

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="system call numbers differ")
MAX_FILE_BYTES = 1 << 50


def assert_failure_keeps_an_append(mount, file, flags, offset):
    file.write(0, b"old")
    with open(os.open(f"{mount.path}{file.path}", flags | os.O_DIRECT), "wb") as stream:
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
