"""Wrong results that remain. docs/reference/known-issues.md lists each."""

import errno
import fcntl
import os
import signal
import sys
import termios
from contextlib import contextmanager

import pytest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def get_result_or_error(function, *arguments):
    try:
        return function(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]


@contextmanager
def pause_mount(mount):
    mount.process.send_signal(signal.SIGSTOP)
    try:
        os.waitpid(mount.process.pid, os.WUNTRACED)
        yield
    finally:
        mount.process.send_signal(signal.SIGCONT)


def test_flock_of_a_directory_excludes_another_mount(paths):
    descriptors = [os.open(path.parent, os.O_RDONLY) for path in paths]
    mode = fcntl.LOCK_EX | fcntl.LOCK_NB
    results = [get_result_or_error(fcntl.flock, descriptor, mode) for descriptor in descriptors]
    for descriptor in descriptors:
        os.close(descriptor)
    assert results != [None, None]


def test_fionread_reflects_a_completed_write(start_mount, file):
    mount = start_mount()
    with open(f"{mount.path}{file.path}", "r+b") as stream, pause_mount(mount):
        file.append(b"data")
        assert int.from_bytes(fcntl.ioctl(stream, termios.FIONREAD, bytes(4)), sys.byteorder) == 4


def test_link_of_a_descriptor_keeps_its_path_after_a_lookup(path):
    with path.open("rb") as stream:
        path.stat()
        assert os.readlink(f"/proc/self/fd/{stream.fileno()}") == str(path)


def test_name_of_a_version_can_be_created(path, file):
    file.write(0, b"data")
    assert get_result_or_error(path.with_name("grid@1").write_bytes, b"other") == 5
