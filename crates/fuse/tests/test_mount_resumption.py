"""The holder of a killed mount continues its open files and its running calls."""

import errno
import fcntl
import os
import platform
import random
import signal
import sqlite3
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, closing, suppress

import pytest
from cluster_fixtures import wait_until
from mount_calls import (
    MIB,
    copy_range,
    expect_error,
    is_mounted,
    is_waiting_for_mount,
    open_failing,
    submit_blocked_call,
)
from process_helpers import pause_cluster

KERNEL_VERSION = tuple(int(number) for number in platform.release().split(".")[:2])
pytestmark = pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="Linux cannot resend requests")


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGUSR1])
def test_descriptors_continue(start_mount, client, file, signal_number):
    file.write(0, b"o" * 8 * MIB)
    mount = start_mount()
    path = mount.path / file.path[1:]
    with ExitStack() as stack:
        reader, writer, unlinked = (
            stack.enter_context(name.open(mode, buffering=0))
            for name, mode in [(path, "rb"), (path, "r+b"), (path.with_name("removed"), "w+b")]
        )
        stack.callback(os.close, directory := os.open(path.parent, os.O_PATH))
        inode_number = os.fstat(reader.fileno()).st_ino
        unlinked.write(b"unlinked")
        path.with_name("removed").unlink()
        for data in (b"one", b"two"):
            mount.kill(signal_number)
            assert os.pwrite(writer.fileno(), data, 0) == 3
            offset = file.append(data).offset
            assert copy_range(writer.fileno(), path, offset, MIB) == data
            assert os.pread(writer.fileno(), 3, 0) == data
            assert reader.read(4 * MIB) == b"o" * 4 * MIB
            assert os.stat("grid", dir_fd=directory).st_size == offset + 3
        assert (reader.read(), os.fstat(reader.fileno()).st_ino) == (b"", inode_number)
        assert os.pread(unlinked.fileno(), MIB, 0) == b"unlinked"


def test_running_write_under_a_lost_lock_has_an_unknown_outcome(private_cluster, start_mount):
    mount = start_mount(cluster=private_cluster)
    with (mount.path / "grid").open("wb", buffering=0) as stream, ThreadPoolExecutor() as executor:
        fcntl.flock(stream, fcntl.LOCK_EX)
        stream.write(b"1")
        with pause_cluster(private_cluster):
            call = submit_blocked_call(executor, stream.write, b"2")
            assert not wait([call], 1).done
            mount.kill()
        with expect_error(errno.EIO):
            call.result()
        with expect_error(errno.ESTALE):
            stream.write(b"3")
        with suppress(OSError):
            stream.close()


def test_calls_that_wait_for_the_cluster_continue(private_cluster, start_mount):
    mount = start_mount(cluster=private_cluster)
    (mount.path / "grid").write_bytes(b"x" * 8 * MIB)
    with (
        (mount.path / "grid").open("rb", buffering=0) as reader,
        (mount.path / "grid").open("r+b", buffering=0) as latest_reader,
        (mount.path / "small").open("ab", buffering=0) as small,
        (mount.path / "large").open("ab", buffering=0) as large,
        ThreadPoolExecutor(8) as executor,
    ):
        reader.read(1)
        for stream in (small, large):
            stream.write(b"1")
        with pause_cluster(private_cluster):
            calls = [(reader.read, 4 * MIB), (latest_reader.read, 4 * MIB), (small.write, b"2")]
            calls.append((large.write, b"2" * 3 * MIB))
            calls = [submit_blocked_call(executor, *call) for call in calls]
            assert not wait(calls, 1).done
            mount.kill()
            assert not wait(calls, 1).done
        assert [call.result() for call in calls] == [b"x" * 4 * MIB] * 2 + [1, 3 * MIB]
        assert (small.tell(), large.tell()) == (2, 1 + 3 * MIB)
    assert (mount.path / "small").read_bytes() == b"12"
    assert (mount.path / "large").read_bytes() == b"1" + b"2" * 3 * MIB


def test_caller_can_be_killed_while_the_successor_waits_for_the_cluster(
    private_cluster, start_mount
):
    mount = start_mount(cluster=private_cluster)
    command = [sys.executable, "-c", "import os; os.write(1, input().encode())"]
    with (mount.path / "log").open("wb") as log:
        caller = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log)
    with caller, pause_cluster(private_cluster):
        caller.stdin.write(b"data\n")
        caller.stdin.flush()
        wait_until(lambda: is_waiting_for_mount(caller.pid))
        mount.kill()
        caller.kill()
        assert caller.wait(60) == -signal.SIGKILL


@pytest.mark.parametrize("size", [100, 3 * MIB])
def test_each_append_is_stored_once_although_the_mount_is_killed(start_mount, file, size):
    def append_records(stream):
        while not is_done.is_set():
            record = random.randbytes(size)
            try:
                assert stream.write(record) == size
                stored.append(record)
            except OSError as error:
                # The mount was killed between the result of the commit and its saving.
                assert error.errno == errno.EIO
                unknown.append(record)

    mount, is_done, stored, unknown = start_mount(), threading.Event(), [], []
    path = mount.path / file.path[1:]
    streams = [path.open("ab", buffering=0) for _ in range(3)]
    with ThreadPoolExecutor() as executor, ExitStack() as stack:
        stack.callback(is_done.set)
        results = executor.map(append_records, streams)
        for _ in range(6):
            min_count = len(stored) + 4
            wait_until(lambda min_count=min_count: len(stored) >= min_count)
            mount.kill()
    for stream in streams:
        with suppress(OSError):
            stream.close()
    list(results)
    content = file.read().data
    records = [content[start : start + size] for start in range(0, len(content), size)]
    assert len(unknown) <= 2 and len(set(records)) == len(records)
    assert set(stored) <= set(records) <= {*stored, *unknown}
    file.truncate(0)


def test_large_read_of_the_latest_version_is_not_shortened(start_mount, file):
    def read_repeatedly():
        while not is_done.is_set():
            # The event of a read that was just beginning is denied.
            with suppress(PermissionError):
                byte_counts.append(len(stream.read(64 * MIB)))
                assert stream.tell() == 64 * MIB
            stream.seek(0)

    file.truncate(64 * MIB)
    mount, is_done, byte_counts = start_mount(), threading.Event(), []
    with (
        open(f"{mount.path}{file.path}", "r+b", buffering=0) as stream,
        ThreadPoolExecutor() as executor,
        ExitStack() as stack,
    ):
        stack.callback(is_done.set)
        result = executor.submit(read_repeatedly)
        for _ in range(6):
            count = len(byte_counts)
            wait_until(lambda count=count: len(byte_counts) > count or result.done())
            mount.kill()
    result.result()
    assert set(byte_counts) == {64 * MIB}


def test_truncation_in_progress_fails(private_cluster, start_mount):
    mount = start_mount(cluster=private_cluster)
    with (mount.path / "grid").open("wb") as stream, ThreadPoolExecutor() as executor:
        with pause_cluster(private_cluster):
            truncation = submit_blocked_call(executor, stream.truncate, 100)
            assert not wait([truncation], 1).done
            mount.kill()
        assert truncation.exception().errno == errno.EIO


@pytest.mark.parametrize("lock", [fcntl.flock, fcntl.lockf])
def test_lost_lock_stops_the_changes_of_its_user(start_mount, file, lock):
    mount = start_mount()
    path = mount.path / file.path[1:]
    with path.with_name("unlocked").open("wb", buffering=0) as unlocked:
        lock(unlocked, fcntl.LOCK_EX)
        lock(unlocked, fcntl.LOCK_UN)
        with open_failing(path, "wb", errno.ESTALE) as locked:
            lock(locked, fcntl.LOCK_EX)
            for _ in range(2):
                mount.kill()
                # A write that the killed process has received would have an unknown outcome.
                os.statvfs(mount.path)
                for change in (lambda: locked.write(b"x"), path.with_name("journal").touch):
                    with expect_error(errno.ESTALE):
                        change()
        wait_until(lambda: subprocess.call(["touch", path.with_name("journal")]) == 0)
        assert unlocked.write(b"data") == 4
    assert file.stat().version == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a lost lock fences its whole user")
def test_lost_lock_spares_an_unrelated_job(start_mount, file):
    mount = start_mount()
    path = mount.path / file.path[1:]
    with open_failing(path, "wb", errno.ESTALE) as locked:
        fcntl.flock(locked, fcntl.LOCK_EX)
        mount.kill()
        status = subprocess.call(["touch", path.with_name("output")], start_new_session=True)
    assert status == 0


def test_failed_write_still_fails_the_close(start_mount, file):
    mount = start_mount()
    with open_failing(mount.path / file.path[1:], "wb", errno.ESTALE) as stream:
        file.restore(0, fence=True)
        with expect_error(errno.ESTALE):
            stream.write(b"data")
        mount.kill()


def test_successor_of_a_terminated_mount_exits_after_the_last_close(start_mount, file):
    mount = start_mount()
    with open(f"{mount.path}{file.path}", "wb", buffering=0) as stream:
        mount.process.terminate()
        wait_until(lambda: not is_mounted(mount.path))
        mount.kill()
        stream.write(b"data")
    wait_until(lambda: not mount.list_process_ids())
    assert file.read().data == b"data"


@pytest.mark.xfail(strict=True, raises=OSError, reason="a successor restores no locks")
def test_locked_file_stays_writable(start_mount, file):
    mount = start_mount()
    with open(f"{mount.path}{file.path}", "wb", buffering=0) as stream:
        fcntl.flock(stream, fcntl.LOCK_EX)
        mount.kill()
        assert stream.write(b"data") == 4


def test_idle_sqlite_connections_continue(start_mount, file):
    mount = start_mount()
    path = mount.path / file.path[1:]
    with (
        closing(sqlite3.connect(path, isolation_level=None)) as writer,
        closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True)) as reader,
    ):
        writer.execute("create table t(x)")
        for row_count in range(1, 4):
            writer.execute("insert into t values(1)")
            assert reader.execute("select count(*) from t").fetchall() == [(row_count,)]
            mount.kill()
            path.stat()


def test_process_with_a_lost_lock_cannot_open_its_file_again(start_mount, file):
    """A second SQLite connection would rely on the lock of the first."""
    file.write(0, b"data")
    mount = start_mount()
    path = mount.path / file.path[1:]
    with open_failing(path, "rb", errno.ESTALE) as locked:
        fcntl.lockf(locked, fcntl.LOCK_SH)
        mount.kill()
        with expect_error(errno.ESTALE):
            path.read_bytes()
        assert subprocess.check_output(["cat", path]) == b"data"
