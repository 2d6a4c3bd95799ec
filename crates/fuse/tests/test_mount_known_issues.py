"""Wrong results that remain. Each has a file in journal/ that explains why."""

import errno
import fcntl
import mmap
import os
import select
import signal
import socket
import subprocess
import sys
import termios
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager

import pytest
from cluster_fixtures import wait_until
from mount_calls import MIB, WITHOUT_FANOTIFY, read_with_sendfile

import piecelog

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


def test_unlinked_file_survives_a_pause_beyond_the_lease_timeout(private_cluster, start_mount):
    def is_deleted():
        try:
            file.stat()
        except piecelog.NotFoundError:
            return True
        return False

    mount = start_mount(cluster=private_cluster)
    with piecelog.connect(private_cluster.config) as client:
        file = client.create("/grid")
        with (mount.path / "grid").open("r+b") as stream:
            client.remove("/grid")
            with pause_mount(mount):
                wait_until(is_deleted)
            assert get_result_or_error(os.write, stream.fileno(), b"data") == 4


def test_link_of_a_descriptor_keeps_its_path_after_a_lookup(path):
    with path.open("rb") as stream:
        path.stat()
        assert os.readlink(f"/proc/self/fd/{stream.fileno()}") == str(path)


def test_name_of_a_version_can_be_created(path, file):
    file.write(0, b"data")
    assert get_result_or_error(path.with_name("grid@1").write_bytes, b"other") == 5


def test_blocked_sendfile_does_not_fail_the_lock_of_another_descriptor(start_mount, file):
    file.truncate(8 * MIB)
    path = start_mount("--timeout", "4s").path / file.path[1:]
    sender, receiver = socket.socketpair()
    with (
        path.open() as source,
        path.open() as other,
        ThreadPoolExecutor() as executor,
        sender,
        receiver,
    ):
        executor.submit(os.sendfile, sender.fileno(), source.fileno(), 0, 8 * MIB)
        receiver.recv(1)
        file.write(0, b"new")
        assert get_result_or_error(fcntl.lockf, other, fcntl.LOCK_SH | fcntl.LOCK_NB) is None


def read_with_mapping(descriptor):
    with mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ) as mapping:
        return mapping[:]


@pytest.mark.parametrize(
    ("launcher", "read_file"), [([], read_with_mapping), (WITHOUT_FANOTIFY, read_with_sendfile)]
)
def test_lock_keeps_the_version_of_a_reader_without_events(start_mount, file, launcher, read_file):
    file.write(0, b"old")
    with open(f"{start_mount(launcher=launcher).path}{file.path}", "rb") as reader:
        subprocess.check_output(["cat"], stdin=reader)
        content = read_file(reader.fileno())
        file.write(0, b"new")
        command = [sys.executable, "-c", "import fcntl; fcntl.lockf(0, fcntl.LOCK_SH)"]
        subprocess.call(command, stdin=reader)
        assert read_file(reader.fileno()) == content


def test_overlapping_copies_do_not_fail_a_lock_without_fanotify(start_mount, file):
    def start_transfer():
        sender, receiver = map(stack.enter_context, socket.socketpair())
        transfer = executor.submit(os.sendfile, sender.fileno(), reader.fileno(), 0, 2 * MIB)
        select.select([receiver], [], [], 10)
        wait([transfer], timeout=0.2)
        return receiver

    file.truncate(2 * MIB)
    path = start_mount("--timeout", "4s", launcher=WITHOUT_FANOTIFY).path / file.path[1:]
    with path.open("rb") as reader, ThreadPoolExecutor() as executor, ExitStack() as stack:
        receiver = start_transfer()
        file.write(0, b"new")
        lock = executor.submit(get_result_or_error, fcntl.lockf, reader, fcntl.LOCK_SH)
        while not lock.done():
            previous_receiver, receiver = receiver, start_transfer()
            previous_receiver.recv(2 * MIB, socket.MSG_WAITALL)
        assert lock.result() is None
