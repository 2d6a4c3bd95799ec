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
    is_waiting_for_mount,
    open_failing,
    submit_blocked_call,
)
from process_helpers import pause_cluster, pause_processes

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


def test_running_write_under_a_lock_is_stored_once(private_cluster, start_mount):
    mount = start_mount(cluster=private_cluster)
    with (mount.path / "grid").open("ab", buffering=0) as stream, ThreadPoolExecutor() as executor:
        fcntl.flock(stream, fcntl.LOCK_EX)
        stream.write(b"1")
        with pause_cluster(private_cluster):
            call = submit_blocked_call(executor, stream.write, b"2")
            assert not wait([call], 1).done
            mount.kill()
        assert (call.result(), stream.write(b"3")) == (1, 1)
    assert (mount.path / "grid").read_bytes() == b"123"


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
def test_lock_excludes_a_waiting_mount_until_its_release(start_mount, file, lock):
    mount = start_mount()
    with (
        ThreadPoolExecutor() as executor,
        open(f"{start_mount().path}{file.path}", "wb") as other,
        open(f"{mount.path}{file.path}", "wb", buffering=0) as locked,
    ):
        lock(locked, fcntl.LOCK_EX)
        waiting_lock = submit_blocked_call(executor, lock, other, fcntl.LOCK_EX)
        for kill_count in (1, 2):
            for _ in range(kill_count):
                mount.kill()
            assert locked.write(b"x") == 1
        assert not wait([waiting_lock], 0.5).done
        lock(locked, fcntl.LOCK_UN)
        waiting_lock.result(30)
    assert file.read().data == b"xx"


def test_waiting_lock_and_partly_released_range_continue(start_mount, file):
    mount = start_mount()
    with (
        ThreadPoolExecutor() as executor,
        open(f"{mount.path}{file.path}", "wb") as stream,
        open(f"{start_mount().path}{file.path}", "wb") as other,
    ):
        fcntl.lockf(stream, fcntl.LOCK_EX, 2, 0)
        fcntl.lockf(stream, fcntl.LOCK_UN, 1, 1)
        fcntl.flock(other, fcntl.LOCK_EX)
        waiting_lock = submit_blocked_call(executor, fcntl.flock, stream, fcntl.LOCK_EX)
        assert not wait([waiting_lock], 0.5).done
        mount.kill()
        fcntl.flock(other, fcntl.LOCK_UN)
        waiting_lock.result(30)
        fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 1)
        for lock in (fcntl.lockf, fcntl.flock):
            with expect_error(errno.EAGAIN):
                lock(other, fcntl.LOCK_EX | fcntl.LOCK_NB)


def test_lock_that_is_revoked_before_a_crash_stops_its_job(private_cluster, start_mount):
    mount, other_mount = (start_mount(cluster=private_cluster) for _ in range(2))
    with (
        (other_mount.path / "lock").open("wb") as successor,
        open_failing(mount.path / "lock", "wb", errno.ESTALE) as locked,
    ):
        fcntl.flock(locked, fcntl.LOCK_EX)
        with pause_processes(mount.process.pid):
            fcntl.flock(successor, fcntl.LOCK_EX)
            mount.kill()
        for change in (lambda: locked.write(b"x"), (mount.path / "journal").touch):
            os.statvfs(mount.path)
            with expect_error(errno.ESTALE):
                change()


def test_lock_of_a_killed_mount_spares_an_unrelated_job(start_mount, file):
    mount = start_mount()
    path = mount.path / file.path[1:]
    with path.open("wb") as locked:
        fcntl.flock(locked, fcntl.LOCK_EX)
        mount.kill()
        assert subprocess.call(["touch", path.with_name("output")], start_new_session=True) == 0


def test_failed_write_still_fails_the_close(start_mount, file):
    mount = start_mount()
    with open_failing(mount.path / file.path[1:], "wb", errno.ESTALE) as stream:
        file.restore(0, fence=True)
        with expect_error(errno.ESTALE):
            stream.write(b"data")
        mount.kill()


def test_successor_of_a_terminated_mount_exits_after_the_last_close(start_mount, file, tmp_path):
    mount = start_mount(launcher=["sh", "-c", f'exec "$@" 2> {tmp_path}/log', "sh"])
    with open(f"{mount.path}{file.path}", "wb", buffering=0) as stream:
        mount.process.terminate()
        wait_until(lambda: "after the last close" in (tmp_path / "log").read_text())
        mount.kill()
        stream.write(b"data")
    wait_until(lambda: not mount.list_process_ids())
    assert file.read().data == b"data"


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


def test_sqlite_transaction_continues(start_mount, file):
    mount = start_mount()
    path = mount.path / file.path[1:]
    with (
        closing(sqlite3.connect(path, isolation_level=None)) as writer,
        closing(sqlite3.connect(f"{start_mount().path}{file.path}", timeout=0)) as other,
    ):
        writer.executescript("create table t(x); begin exclusive; insert into t values(1)")
        mount.kill()
        path.stat()
        with pytest.raises(sqlite3.OperationalError, match="locked"):
            other.execute("select * from t")
        writer.execute("commit")
        assert other.execute("select * from t").fetchall() == [(1,)]


def test_version_that_a_lock_has_advanced_stays_pinned(start_mount, file):
    mount = start_mount()
    with open(f"{mount.path}{file.path}", "rb") as locked:
        file.write(0, b"new")
        fcntl.lockf(locked, fcntl.LOCK_SH)
        mount.kill()
        assert locked.read() == b"new"
