"""Locks of read-only descriptors beside older versions, new files and outages."""

import fcntl
import mmap
import os
import socket
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import h5py
import pytest
from mount_calls import MIB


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


@pytest.mark.xfail(strict=True, raises=BlockingIOError, reason="it looks like a lock file")
def test_reader_of_an_empty_file_does_not_block_a_late_hdf5_writer(paths):
    with paths[1].open("rb") as reader:
        fcntl.flock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)
        h5py.File(paths[0], "w").close()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the link count is unknown")
def test_fstat_of_a_locked_file_works_without_the_root_group(private_cluster, start_mount):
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


MIXES_VERSIONS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the pin advances")


@pytest.mark.parametrize(
    "first_call", ["os.pread(0, 1, 0)", pytest.param("pass", marks=MIXES_VERSIONS)]
)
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


@MIXES_VERSIONS
def test_sendfile_never_spans_the_versions_of_a_lock(path, file):
    size = 8 * MIB
    file.write(0, b"a" * size)
    sender, receiver = socket.socketpair()
    with path.open("rb") as reader, ThreadPoolExecutor() as executor, sender, receiver:
        transfer = executor.submit(os.sendfile, sender.fileno(), reader.fileno(), 0, size)
        transfer.add_done_callback(lambda _: sender.close())
        values = set(receiver.recv(1))
        file.write(0, b"b" * size)
        fcntl.lockf(reader, fcntl.LOCK_SH)
        while data := receiver.recv(MIB):
            values.update(data)
        assert values == set(b"a")
