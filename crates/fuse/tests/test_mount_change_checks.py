"""Every call that changes a file respects other writers, locks and fences."""

import errno
import fcntl
import os
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Barrier

import pytest
from mount_calls import FLOCK_STRUCTURE, MIB, expect_error, open_failing

import piecelog


def test_fallocate_extends_a_file_in_one_version_and_never_shrinks_it(path, file):
    file.write(0, b"data")
    with path.open("r+b", buffering=0) as stream:
        for length in (MIB, 10):
            os.posix_fallocate(stream.fileno(), 4, length)
        assert stream.read() == b"data" + bytes(MIB)
    assert file.stat().version == 2
    assert subprocess.call(["fallocate", "--punch-hole", "--length=4", path]) == 1


def test_fallocate_keeps_concurrent_writes(paths, file):
    def run_worker(path, change_block):
        with path.open("r+b") as stream:
            for offset in range(0, 50 * 4096, 4096):
                barrier.wait(60)
                change_block(stream.fileno(), offset)

    barrier = Barrier(2)
    changes = [
        lambda descriptor, offset: os.posix_fallocate(descriptor, offset, 4096),
        lambda descriptor, offset: os.pwrite(descriptor, b"x" * 4096, offset),
    ]
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(run_worker, paths, changes))
    assert file.read().data.count(b"x") == 50 * 4096


def test_fenced_descriptor_changes_neither_size_nor_attributes(path, file):
    with path.open("r+b") as stream:
        file.restore(0, fence=True)
        with expect_error(errno.ESTALE):
            os.posix_fallocate(stream.fileno(), 0, 1)
        with expect_error(errno.ESTALE):
            os.utime(stream.fileno(), (1, 1))


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_expired_lock_forbids_changes_by_path(private_cluster, start_mount, lock):
    paused_mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    path, replacement = paused_mount.path / "grid", paused_mount.path / "grid.new"
    replacement.write_bytes(b"stale")
    with path.open("w+b") as first, (other_mount.path / "grid").open("r+b", buffering=0) as second:
        lock(first, fcntl.LOCK_EX)
        paused_mount.process.send_signal(signal.SIGSTOP)
        try:
            lock(second, fcntl.LOCK_EX)
            second.write(b"second")
        finally:
            paused_mount.process.send_signal(signal.SIGCONT)
        with open_failing(path, "r+b", errno.ESTALE) as reopened:
            for change_file in (
                lambda: path.open("wb"),
                lambda: os.truncate(path, 0),
                lambda: reopened.write(b"stale"),
                lambda: os.posix_fallocate(reopened.fileno(), 0, 100),
                lambda: replacement.rename(path),
                lambda: path.rename(replacement),
                lambda: os.utime(path, (1, 1)),
                path.unlink,
            ):
                with expect_error(errno.ESTALE):
                    change_file()
            lock(first, fcntl.LOCK_UN)
            reopened.write(b"S")
    assert path.read_bytes() == b"Second"


def test_truncating_open_and_rename_follow_earlier_writes(path, file):
    with path.open("wb", buffering=0) as stream:
        stream.write(b"old")
        path.write_bytes(b"new")
        stream.write(b"er")
        path.rename(path.with_name("published"))
        assert file.read().data == b"newer"


def test_creating_open_truncates_no_write_that_follows_the_creation(path, client, directory):
    def append_once_created(name):
        while True:
            with suppress(piecelog.NotFoundError):
                return client.open(f"{directory}/{name}").append(b"data")

    with ThreadPoolExecutor(16) as executor:
        for start in range(0, 40, 8):
            names = [str(index) for index in range(start, start + 8)]
            appends = executor.map(append_once_created, names)
            list(executor.map(lambda name: path.with_name(name).write_bytes(b""), names))
            list(appends)
            assert [path.with_name(name).read_bytes() for name in names] == [b"data"] * 8


def test_valid_lock_on_the_written_file_hides_no_expired_lock(private_cluster, start_mount):
    paused_mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    with (
        (paused_mount.path / "lock").open("wb") as first,
        (other_mount.path / "lock").open("wb") as second,
    ):
        fcntl.lockf(first, fcntl.LOCK_EX)
        paused_mount.process.send_signal(signal.SIGSTOP)
        try:
            fcntl.lockf(second, fcntl.LOCK_EX)
        finally:
            paused_mount.process.send_signal(signal.SIGCONT)
        # The leases of the other log groups may have expired too, so this lock follows the pause.
        (other_mount.path / "data").write_bytes(b"new")
        with open_failing(paused_mount.path / "data", "r+b", errno.ESTALE) as stream:
            with expect_error(errno.ESTALE):
                stream.write(b"old")
            with expect_error(errno.ESTALE):
                fcntl.lockf(stream, fcntl.LOCK_EX, 1, MIB)
            # An open file description is another owner, which has no expired lock.
            fcntl.fcntl(
                stream, fcntl.F_OFD_SETLK, FLOCK_STRUCTURE.pack(fcntl.F_WRLCK, 0, MIB, 1, 0)
            )
            with expect_error(errno.ESTALE):
                stream.write(b"old")
            fcntl.lockf(first, fcntl.LOCK_UN)
            stream.write(b"N")
    assert (other_mount.path / "data").read_bytes() == b"New"
