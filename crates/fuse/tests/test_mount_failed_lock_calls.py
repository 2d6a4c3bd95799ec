"""Unlocks and downgrades that the cluster does not answer within `--timeout`."""

import ctypes
import errno
import fcntl
import os
import socket
import sqlite3
import threading
import time
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress

import pytest
from cluster_fixtures import wait_until
from mount_calls import FLOCK_STRUCTURE, expect_error
from process_helpers import pause_cluster, pause_processes
from test_mount_delayed_changes import CommitDelayingProxy, run_proxied_cluster
from test_mount_lock_outages import open_on_two_mounts, set_lock, try_lock

PENDING_BYTE = 1 << 30
SQLITE_DOWNGRADE = [(fcntl.F_WRLCK, PENDING_BYTE + 2), (fcntl.F_RDLCK, PENDING_BYTE + 2)]
SQLITE_UNLOCK = [*SQLITE_DOWNGRADE, (fcntl.F_UNLCK, PENDING_BYTE)]
# The index of `xSetSystemCall` in `sqlite3_vfs`, in pointers.
SET_SYSTEM_CALL_INDEX = 18


@contextmanager
def start_fault_at_sqlite_call(calls, start_fault):
    """Call `start_fault` before the last of `calls`, each the type and start of an SQLite lock call."""

    @ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int, ctypes.c_int, ctypes.c_void_p, use_errno=True)
    def call_fcntl(descriptor, command, argument):
        if command == fcntl.F_SETLK and calls:
            lock = FLOCK_STRUCTURE.unpack(ctypes.string_at(argument, FLOCK_STRUCTURE.size))
            if (lock[0], lock[2]) == calls[0]:
                del calls[0]
                if not calls:
                    start_fault()
        return libc.fcntl(descriptor, command, ctypes.c_void_p(argument))

    calls = list(calls)
    library, libc = ctypes.CDLL("libsqlite3.so.0"), ctypes.CDLL(None, use_errno=True)
    library.sqlite3_vfs_find.restype = ctypes.POINTER(ctypes.c_void_p)
    vfs = library.sqlite3_vfs_find(None)
    prototype = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.c_char_p, ctypes.c_void_p)
    set_system_call = prototype(vfs[SET_SYSTEM_CALL_INDEX])
    with ExitStack() as stack:
        assert set_system_call(vfs, b"fcntl", call_fcntl) == 0
        stack.callback(set_system_call, vfs, b"fcntl", None)
        yield
    assert calls == []


@contextmanager
def connect_databases(*paths):
    with ExitStack() as stack:
        connections = [sqlite3.connect(path, isolation_level=None, timeout=20) for path in paths]
        connections = [stack.enter_context(closing(connection)) for connection in connections]
        connections[0].execute("create table t(x)")
        yield connections


def interrupt_commit(connection, calls, start_fault):
    # An unlock never fails, but the calls that follow the first one of a transaction do.
    is_commit = calls[0] == SQLITE_DOWNGRADE[0]
    expectation = nullcontext() if is_commit else pytest.raises(sqlite3.OperationalError)
    with start_fault_at_sqlite_call(calls, start_fault), expectation:
        connection.execute("insert into t values(1)")


def interrupt_commit_and_expire_lease(cluster, mount, connection, successor, calls):
    def pause_nodes():
        node_pause.enter_context(pause_cluster(cluster))

    with ExitStack() as mount_pause:
        with ExitStack() as node_pause:
            interrupt_commit(connection, calls, pause_nodes)
            mount_pause.enter_context(pause_processes(mount.process.pid))
        successor.executescript("begin exclusive; commit")


def check_journal_after_query(connection, successor, directory):
    successor.executescript("begin immediate; insert into t values(2)")
    assert "db-journal" in os.listdir(directory)
    with suppress(sqlite3.OperationalError):
        connection.execute("select * from t").fetchall()
    if "db-journal" not in os.listdir(directory):
        pytest.fail("a query has deleted the journal of a transaction on another mount")


def test_failed_unlock_keeps_the_fence_of_an_expired_exclusive_lock(start_mount, tmp_path):
    with (
        open_on_two_mounts(start_mount, tmp_path, "2s") as (cluster, mount, stream, other),
        connect_databases(stream.name, other.name) as (connection, successor),
    ):
        interrupt_commit_and_expire_lease(cluster, mount, connection, successor, SQLITE_UNLOCK)
        check_journal_after_query(connection, successor, mount.path)


def test_failed_sqlite_downgrade_deletes_no_journal_of_another_mount(start_mount, tmp_path):
    proxy = LockProxy(drops_responses=True)
    with run_proxied_cluster(tmp_path / "cluster", proxy, "60s") as cluster:
        mounts = start_mount("--timeout", "4s", cluster=cluster), start_mount(cluster=cluster)
        with connect_databases(*(mount.path / "db" for mount in mounts)) as (connection, successor):
            interrupt_commit(connection, SQLITE_DOWNGRADE, cluster.proxy.armed.set)
            cluster.proxy.armed.clear()
            check_journal_after_query(connection, successor, mounts[0].path)


def test_failed_unlock_of_the_pending_byte_stops_no_other_database(start_mount, tmp_path):
    with (
        open_on_two_mounts(start_mount, tmp_path, "2s") as (cluster, mount, stream, other),
        connect_databases(stream.name, other.name) as (connection, successor),
        connect_databases(mount.path / "unrelated") as (unrelated,),
    ):
        interrupt_commit_and_expire_lease(
            cluster, mount, connection, successor, [(fcntl.F_UNLCK, PENDING_BYTE)]
        )
        unrelated.execute("insert into t values(1)")
        assert connection.execute("select x from t").fetchall() == []


def test_idle_connection_after_a_failed_commit_stops_no_other_database(start_mount, tmp_path):
    with run_proxied_cluster(tmp_path / "cluster", LockProxy(), "60s") as cluster:
        directory = start_mount("--timeout", "4s", cluster=cluster).path
        with (
            connect_databases(directory / "db") as (connection,),
            connect_databases(directory / "unrelated") as (unrelated,),
        ):
            interrupt_commit(connection, SQLITE_UNLOCK, cluster.proxy.armed.set)
            cluster.proxy.armed.clear()
            unrelated.execute("insert into t values(1)")
            assert unrelated.execute("select x from t").fetchall() == [(1,)]


class LockProxy(CommitDelayingProxy):
    """While armed, stores `SetLock` requests for `send_held_frames`, or drops their responses."""

    SET_LOCK = 320

    def __init__(self, drops_responses=False):
        super().__init__()
        self.drops_responses, self.dropped_calls, self.held_frames = drops_responses, set(), []

    def copy_bytes(self, source, destination):
        send_lock = threading.Lock()
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for method, call_id, frame in self.read_frames(source):
                if (source, call_id) in self.dropped_calls:
                    continue
                if method == self.SET_LOCK and self.armed.is_set():
                    if not self.drops_responses:
                        self.held_frames.append((destination, send_lock, frame))
                        continue
                    self.dropped_calls.add((destination, call_id))
                with send_lock:
                    destination.sendall(frame)
        with suppress(OSError):
            destination.shutdown(socket.SHUT_WR)

    def send_held_frames(self):
        while self.held_frames:
            destination, send_lock, frame = self.held_frames.pop()
            with suppress(OSError), send_lock:
                destination.sendall(frame)


@pytest.mark.parametrize("lock_type", [fcntl.F_UNLCK, fcntl.F_RDLCK], ids=["unlock", "downgrade"])
def test_delayed_failed_lock_call_keeps_a_later_lock(start_mount, tmp_path, lock_type):
    with run_proxied_cluster(tmp_path / "cluster", LockProxy(), "60s") as cluster:
        cluster.run_command("create", "/db")
        mounts = start_mount("--timeout", "4s", cluster=cluster), start_mount(cluster=cluster)
        with ExitStack() as stack:
            stream, successor = (
                stack.enter_context((mount.path / "db").open("r+b")) for mount in mounts
            )
            wait_until(lambda: try_lock(stream))
            cluster.proxy.armed.set()
            set_lock(stream, lock_type, start=1)
            cluster.proxy.armed.clear()
            (mounts[0].path / "other").touch()
            fcntl.lockf(stream, fcntl.LOCK_EX)
            cluster.proxy.send_held_frames()
            time.sleep(0.5)
            with expect_error(errno.EAGAIN):
                fcntl.lockf(successor, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 1)
            (mounts[0].path / "other").touch()


def test_second_connection_under_a_revoked_lock_reads_no_uncommitted_data(start_mount, tmp_path):
    with (
        open_on_two_mounts(start_mount, tmp_path, "2s") as (_, mount, stream, other),
        connect_databases(stream.name, other.name) as (connection, successor),
    ):
        connection.executescript("insert into t values(0); begin")
        assert connection.execute("select x from t").fetchall() == [(0,)]
        with pause_processes(mount.process.pid):
            successor.executescript("pragma busy_timeout=60000; begin exclusive")
        # The small cache makes SQLite write the pages before the commit.
        successor.execute("pragma cache_size=1")
        successor.execute("update t set x = 1")
        successor.execute("create table padding as select zeroblob(100000)")
        with (
            pytest.raises(sqlite3.OperationalError),
            closing(sqlite3.connect(f"file:{stream.name}?mode=ro", uri=True)) as reader,
        ):
            reader.execute("select x from t").fetchall()
