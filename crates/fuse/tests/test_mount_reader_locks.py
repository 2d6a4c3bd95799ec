"""Locks of read-only descriptors beside older versions, new files and outages."""

import fcntl
import mmap
import os
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

import h5py
import pytest
from mount_calls import MIB, WITHOUT_FANOTIFY, copy_range


@pytest.mark.parametrize("suffix", ["", "@"])
def test_shared_lock_of_a_new_descriptor_advances_an_older_mapping(path, file, suffix):
    file.write(0, b"step-0")
    with path.open("rb") as reader, mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[:] == b"step-0"
        for expected in (b"step-1", b"step-2"):
            file.write(0, expected)
            with open(f"{path}{suffix}", "rb") as lock_file:
                fcntl.lockf(lock_file, fcntl.LOCK_SH)
                assert mapping[:] == os.pread(reader.fileno(), 6, 0) == expected


@pytest.mark.parametrize("name", ["grid", "new"])
def test_non_blocking_shared_flock_waits_for_the_creator_of_an_empty_file(paths, file, name):
    file.write(0, b"previous content")
    start_time = time.monotonic()
    with paths[0].with_name(name).open("wb"), paths[1].with_name(name).open("rb") as reader:
        fcntl.flock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert time.monotonic() - start_time > 0.9


def test_hdf5_reader_of_an_empty_file_does_not_conflict_with_a_writer(paths):
    os.utime(paths[0], (1, 1))
    with paths[0].open("r+b") as writer, paths[1].open("rb") as lock_file:
        fcntl.flock(writer, fcntl.LOCK_EX)
        with pytest.raises(OSError, match="file signature not found"):
            h5py.File(paths[1])
        with pytest.raises(BlockingIOError):
            fcntl.flock(lock_file, fcntl.LOCK_SH | fcntl.LOCK_NB)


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


def test_sendfile_never_spans_the_versions_of_a_lock(path, file):
    size = 8 * MIB
    file.write(0, b"a" * size)
    sender, receiver = socket.socketpair()
    with path.open("rb") as reader, ThreadPoolExecutor() as executor, sender, receiver:
        transfer = executor.submit(os.sendfile, sender.fileno(), reader.fileno(), 0, size)
        transfer.add_done_callback(lambda _: sender.close())
        content = bytearray(receiver.recv(1))
        file.write(0, b"b" * size)
        lock = executor.submit(fcntl.lockf, reader, fcntl.LOCK_SH)
        wait([lock], timeout=0.5)
        while data := receiver.recv(MIB):
            content += data
        assert content.count(b"a") == len(content) == size
        lock.result()
        assert reader.read(1) == b"b"


@pytest.mark.skipif(os.geteuid() != 0, reason="fanotify needs root")
def test_copy_that_begins_during_a_lock_returns_one_version(path, file):
    size = 2 * MIB
    file.write(0, b"a" * size)
    sender, receiver = socket.socketpair()
    with path.open("rb") as reader, ThreadPoolExecutor() as executor, sender, receiver:
        transfer = executor.submit(os.sendfile, sender.fileno(), reader.fileno(), 0, size)
        transfer.add_done_callback(lambda _: sender.close())
        receiver.recv(1)
        file.write(0, b"b" * (size + 1))
        lock = executor.submit(fcntl.lockf, reader, fcntl.LOCK_SH)
        wait([lock], timeout=0.3)
        copy = executor.submit(copy_range, reader.fileno(), path, size - 1, MIB)
        wait([copy], timeout=0.3)
        while receiver.recv(MIB):
            pass
        lock.result()
        assert copy.result() in (b"a", b"bb")


@pytest.mark.parametrize("has_fanotify", [True, False])
def test_sendfile_that_begins_during_a_lock_returns_one_version(start_mount, file, has_fanotify):
    def start_transfer():
        sender, receiver = map(stack.enter_context, socket.socketpair())
        transfer = executor.submit(os.sendfile, sender.fileno(), reader.fileno(), 0, size)
        transfer.add_done_callback(lambda _: sender.close())
        wait([transfer], timeout=0.2)
        return receiver

    size = 2 * MIB
    file.write(0, b"a" * size)
    launcher = "strace -Dfq --seccomp-bpf -e fanotify_init -e inject=fanotify_init:error=EPERM"
    mount = start_mount(launcher=[] if has_fanotify or os.geteuid() != 0 else launcher.split())
    with (
        open(f"{mount.path}{file.path}", "rb") as reader,
        ThreadPoolExecutor() as executor,
        ExitStack() as stack,
    ):
        first = start_transfer()
        file.write(0, b"b" * size)
        lock = executor.submit(fcntl.lockf, reader, fcntl.LOCK_SH)
        wait([lock], timeout=0.2)
        for receiver in (first, start_transfer()):
            assert len(set(receiver.recv(size, socket.MSG_WAITALL))) == 1
            wait([lock], timeout=0.2)
        lock.result()


def test_sendfile_at_any_time_of_a_lock_returns_one_version_without_fanotify(start_mount, file):
    def write_version(number):
        file.writev([(offset, bytes([number])) for offset in range(0, size, 4096)])

    size = 4 * MIB - 4095
    write_version(0)
    path = start_mount(launcher=WITHOUT_FANOTIFY).path / file.path[1:]
    with path.open("rb") as reader, ThreadPoolExecutor() as executor:
        for number in range(1, 41):
            write_version(number)
            with open(os.memfd_create("output"), "rb") as output:
                lock = executor.submit(fcntl.lockf, reader, fcntl.LOCK_SH)
                time.sleep(number / 2000)
                assert os.sendfile(output.fileno(), reader.fileno(), 0, size) == size
                lock.result()
                assert set(os.pread(output.fileno(), size, 0)[::4096]) in ({number - 1}, {number})


@pytest.mark.xfail(strict=True, raises=BlockingIOError, reason="it looks like a lock file")
def test_statically_linked_reader_of_an_empty_file_does_not_block_an_hdf5_writer(paths):
    with paths[1].open("rb") as reader:
        fcntl.flock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
        h5py.File(paths[0], "w").close()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the link count is unknown")
def test_fstat_of_a_locked_file_works_without_any_node(private_cluster, start_mount):
    private_cluster.run_command("create", "/grid")
    path = start_mount("--timeout", "8s", cluster=private_cluster).path / "grid"
    with path.open("rb") as reader:
        fcntl.lockf(reader, fcntl.LOCK_SH)
        for index in range(3):
            private_cluster.kill_node(index)
        try:
            assert os.fstat(reader.fileno()).st_size == 0
        except OSError as error:
            pytest.fail(f"fstat failed: {error}")
        finally:
            private_cluster.stop()
            private_cluster.start()
