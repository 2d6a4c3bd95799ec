"""Locks of read-only descriptors beside older versions, new files and outages."""

import errno
import fcntl
import mmap
import os
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import h5py
import pytest
from mount_calls import MIB, WITHOUT_FANOTIFY, expect_error, read_with_sendfile
from process_helpers import pause_cluster

LAUNCHERS = pytest.mark.parametrize("launcher", [[], WITHOUT_FANOTIFY], ids=["fanotify", "none"])


def read_with_mapping(descriptor):
    with mmap.mmap(descriptor, 0, access=mmap.ACCESS_READ) as mapping:
        return mapping[:]


@pytest.mark.parametrize("suffix", ["", "@"])
def test_read_of_an_older_version_fails_while_its_process_has_a_shared_lock(path, file, suffix):
    file.write(0, b"step-0")
    with path.open("rb") as reader, mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert os.pread(reader.fileno(), 6, 0) == b"step-0"
        for expected in (b"step-1", b"step-2"):
            file.write(0, expected)
            with open(f"{path}{suffix}", "rb") as lock_file:
                fcntl.lockf(lock_file, fcntl.LOCK_SH)
                assert lock_file.read() == expected
                with expect_error(errno.ESTALE):
                    os.pread(reader.fileno(), 6, 0)
            assert mapping[:] == os.pread(reader.fileno(), 6, 0) == b"step-0"


@pytest.mark.parametrize("name", ["grid", "new"])
def test_non_blocking_shared_flock_waits_for_the_creator_of_an_empty_file(paths, file, name):
    file.write(0, b"previous content")
    start_time = time.monotonic()
    with paths[0].with_name(name).open("wb"), paths[1].with_name(name).open("rb") as reader:
        fcntl.flock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert time.monotonic() - start_time > 0.9


def test_hdf5_reader_of_an_empty_file_is_refused_and_leaves_no_lock(paths):
    os.utime(paths[0], (1, 1))
    with paths[0].open("r+b") as writer:
        with pytest.raises(OSError, match="file signature not found"):
            h5py.File(paths[1])
        fcntl.flock(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with pytest.raises(BlockingIOError):
            h5py.File(paths[1])


def test_slow_reader_of_an_empty_file_does_not_fail_an_hdf5_writer(paths):
    """The reader keeps its lock for longer than the 250 ms that any non-blocking request waits."""
    source = "import h5py, sys; input('ready\\n'); h5py.File(sys.argv[1], 'w').close()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", source, paths[0]], 0, **pipes) as writer:
        writer.stdout.readline()
        with paths[1].open("rb") as reader:
            fcntl.flock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
            writer.stdin.write(b"\n")
            time.sleep(0.6)
        assert writer.wait(60) == 0


@pytest.mark.parametrize("first_call", ["os.pread(0, 1, 0)", "pass"])
def test_lock_of_an_inherited_descriptor_keeps_the_version_of_the_parent(path, file, first_call):
    file.write(0, b"a" * 8)
    with path.open("rb", buffering=0) as reader:
        content = reader.read(4)
        file.write(0, b"b" * 8)
        source = f"import fcntl, os; {first_call}; fcntl.lockf(0, fcntl.LOCK_SH)"
        child = subprocess.run(
            [sys.executable, "-c", source], stdin=reader, capture_output=True, check=False
        )
        assert content + reader.read(4) == b"a" * 8
        assert b"Stale file handle" in child.stderr


@LAUNCHERS
@pytest.mark.parametrize("read_file", [read_with_mapping, read_with_sendfile])
def test_lock_keeps_the_version_of_a_reader_without_events(start_mount, file, launcher, read_file):
    file.write(0, b"old")
    with open(f"{start_mount(launcher=launcher).path}{file.path}", "rb") as reader:
        subprocess.check_output(["cat"], stdin=reader)
        content = read_file(reader.fileno())
        file.write(0, b"new")
        command = [sys.executable, "-c", "import fcntl; fcntl.lockf(0, fcntl.LOCK_SH)"]
        assert subprocess.call(command, stdin=reader) == 1
        assert read_file(reader.fileno()) == content == b"old"


@LAUNCHERS
def test_blocked_sendfile_keeps_its_version_and_delays_no_lock(start_mount, file, launcher):
    size = 8 * MIB
    file.write(0, b"a" * size)
    path = start_mount(launcher=launcher).path / file.path[1:]
    sender, receiver = socket.socketpair()
    with (
        path.open("rb") as source,
        path.open("rb") as other,
        ThreadPoolExecutor() as executor,
        sender,
        receiver,
    ):
        transfer = executor.submit(os.sendfile, sender.fileno(), source.fileno(), 0, size)
        transfer.add_done_callback(lambda _: sender.close())
        content = bytearray(receiver.recv(1))
        file.write(0, b"b" * size)
        with expect_error(errno.ESTALE):
            fcntl.lockf(source, fcntl.LOCK_SH)
        fcntl.lockf(other, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert other.read(1) == b"b"
        while data := receiver.recv(MIB):
            content += data
        assert content.count(b"a") == len(content) == size


@LAUNCHERS
def test_sendfile_at_any_time_of_a_lock_returns_one_version(start_mount, file, launcher):
    def write_version(number):
        file.writev([(offset, bytes([number])) for offset in range(0, size, 4096)])

    size = 4 * MIB - 4095
    write_version(0)
    path = start_mount(launcher=launcher).path / file.path[1:]
    with ThreadPoolExecutor() as executor:
        for number in range(1, 41):
            with path.open("rb") as reader, open(os.memfd_create("output"), "rb") as output:
                write_version(number)
                lock = executor.submit(fcntl.lockf, reader, fcntl.LOCK_SH)
                time.sleep(number / 2000)
                assert os.sendfile(output.fileno(), reader.fileno(), 0, size) == size
                error = lock.exception()
                assert error is None or error.errno == errno.ESTALE
                expected = number - 1 if error else number
                assert set(os.pread(output.fileno(), size, 0)[::4096]) == {expected}


def test_fstat_of_a_locked_file_waits_without_any_node(private_cluster, start_mount):
    private_cluster.run_command("create", "/grid")
    path = start_mount(cluster=private_cluster).path / "grid"
    with path.open("rb") as reader, ThreadPoolExecutor() as executor:
        fcntl.lockf(reader, fcntl.LOCK_SH)
        with pause_cluster(private_cluster):
            # No removal can complete until the lease of the name cache has expired.
            time.sleep(1)
            status = executor.submit(os.fstat, reader.fileno())
            assert not wait([status], timeout=3).done
        assert status.result().st_nlink == 1
