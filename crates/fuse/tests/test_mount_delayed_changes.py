"""A rename, unlink or commit that the network delays until the lock of its process has expired."""

import errno
import fcntl
import json
import os
import re
import signal
import socket
import struct
import subprocess
import sys
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, nullcontext, suppress

import pytest
from cluster_fixtures import Cluster, wait_until
from mount_calls import expect_error

DIRECTORY = "guarded-directory"
TIMEOUT_SECONDS = 60


class DelayingProxy:
    """Relays connections, and delays each rename or unlink under a lock while it is armed."""

    # See crates/rpc/README.md.
    HEADER = struct.Struct("<IIIHQQ")
    CHANGE_NAMESPACE = 203

    def __init__(self):
        self.armed, self.held, self.released, self.answered = (threading.Event() for _ in range(4))
        self.held_call = None
        self.listeners = []

    def start_listener(self, address, target):
        listener = socket.create_server(address)
        self.listeners.append(listener)
        threading.Thread(target=self.accept_clients, args=(listener, target), daemon=True).start()

    def accept_clients(self, listener, target):
        with suppress(OSError):
            while True:
                client, _ = listener.accept()
                threading.Thread(target=self.relay, args=(client, target), daemon=True).start()

    def relay(self, client, target):
        with suppress(OSError), client, socket.create_connection(target) as node:
            responses = threading.Thread(target=self.copy_bytes, args=(node, client), daemon=True)
            responses.start()
            self.copy_bytes(client, node)
            responses.join()

    def read_frames(self, source):
        """Yield the method, the call ID and the bytes of each frame."""
        with source.makefile("rb") as stream:
            while len(header := stream.read(self.HEADER.size)) == self.HEADER.size:
                _, body_length, payload_length, method, call_id, _ = self.HEADER.unpack(header)
                yield method, call_id, header + stream.read(body_length + payload_length)

    def copy_bytes(self, source, destination):
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for method, call_id, frame in self.read_frames(source):
                # The mount repeats an unanswered request through the other nodes.
                if method == self.CHANGE_NAMESPACE and self.armed.is_set():
                    self.held_call = self.held_call or (destination, call_id)
                    self.held.set()
                    self.released.wait()
                elif (source, call_id) == self.held_call:
                    self.answered.set()
                destination.sendall(frame)
        with suppress(OSError):
            destination.shutdown(socket.SHUT_WR)


class CommitDelayingProxy(DelayingProxy):
    """Once armed, delays the commits of one client, and its renewals in `lock_group` until the first
    commit is answered.
    """

    RENEW_LEASE, COMMITS, ACQUIRE_PIN = 301, (303,), 304

    def __init__(self):
        super().__init__()
        self.lock_group = self.token = None

    def copy_bytes(self, source, destination):
        def send_frame(frame, event):
            if event:
                event.wait()
            with suppress(OSError), send_lock:
                destination.sendall(frame)

        send_lock, has_token = threading.Lock(), False
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for method, call_id, frame in self.read_frames(source):
                has_token, event = has_token or self.token and self.token in frame, None
                if has_token and method in self.COMMITS and self.armed.is_set():
                    self.held_call, event = self.held_call or (destination, call_id), self.released
                    self.held.set()
                elif has_token and method == self.RENEW_LEASE and self.held.is_set():
                    event = self.answered if b"group" + bytes([self.lock_group]) in frame else None
                elif (source, call_id) == self.held_call:
                    self.answered.set()
                if event:
                    threading.Thread(target=send_frame, args=(frame, event), daemon=True).start()
                else:
                    send_frame(frame, None)
        with suppress(OSError):
            destination.shutdown(socket.SHUT_WR)


def start_delayed_mount(cluster, start_mount):
    """Start a mount with a token of its own, by which the proxy recognizes its handshakes."""
    token = cluster.run_command("token", "create", "delayed", "--role", "writer")
    config = cluster.directory / "delayed.toml"
    config.write_text(re.sub(r"(?m)^token = .*", f'token = "{token}"', cluster.config.read_text()))
    cluster.proxy.token = token.encode()
    return start_mount("--config", config, cluster=cluster)


@pytest.fixture(scope="module")
def proxied_cluster(tmp_path_factory):
    with run_proxied_cluster(tmp_path_factory.mktemp("proxied"), DelayingProxy()) as cluster:
        yield cluster


@pytest.fixture
def commit_proxied_cluster(tmp_path):
    with run_proxied_cluster(tmp_path / "cluster", CommitDelayingProxy()) as cluster:
        yield cluster


@contextmanager
def run_proxied_cluster(directory, proxy, lease_timeout="2s"):
    cluster = Cluster(directory, "--no-tls", "--lease-timeout", lease_timeout)
    cluster.stop()
    cluster.proxy = proxy
    # Linux could assign a released port to the next node too.
    with ExitStack() as reservations:
        for path in cluster.directory.glob("nodes/*.toml"):
            text = path.read_text()
            host, port = tomllib.loads(text)["address"].split(":")
            target = reservations.enter_context(socket.create_server((host, 0))).getsockname()
            path.write_text(f'listen_address = "{host}:{target[1]}"\n{text}')
            cluster.proxy.start_listener((host, int(port)), target)
    cluster.start()
    try:
        yield cluster
    finally:
        cluster.stop()
        for listener in cluster.proxy.listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()


@pytest.mark.parametrize("operation", ["unlink", "rename"])
def test_delayed_change_under_an_expired_lock_has_no_effect(
    proxied_cluster, start_mount, operation
):
    proxy = proxied_cluster.proxy
    proxy.held_call = None
    for event in (proxy.armed, proxy.held, proxy.released, proxy.answered):
        event.clear()
    mount, other_mount = (start_mount(cluster=proxied_cluster) for _ in range(2))
    journal, other_journal = (m.path / DIRECTORY / operation for m in (mount, other_mount))
    journal.parent.mkdir(exist_ok=True)
    journal.write_bytes(b"old")
    arguments = [journal.with_name("moved")] if operation == "rename" else []
    with (
        (mount.path / "db").open("wb") as database,
        (other_mount.path / "db").open("wb") as successor,
        ThreadPoolExecutor() as executor,
    ):
        fcntl.lockf(database, fcntl.LOCK_EX)
        proxy.armed.set()
        change = executor.submit(getattr(journal, operation), *arguments)
        try:
            assert proxy.held.wait(TIMEOUT_SECONDS)
            mount.process.send_signal(signal.SIGSTOP)
            fcntl.lockf(successor, fcntl.LOCK_EX)
            other_journal.write_bytes(b"new")
            proxy.released.set()
            assert proxy.answered.wait(TIMEOUT_SECONDS)
        finally:
            proxy.released.set()
            mount.process.send_signal(signal.SIGCONT)
        error = change.exception()
        assert other_journal.read_bytes() == b"new"
        # The mount may notice the end of its lease before it reads the refusal.
        assert error.errno in (errno.ESTALE, errno.EIO)


@pytest.mark.parametrize("change", ["inline", "upload", "truncate", "allocate"])
def test_delayed_commit_under_an_expired_lock_has_no_effect(
    commit_proxied_cluster, start_mount, change
):
    def change_journal():
        if change == "truncate":
            journal.truncate(1)
        elif change == "allocate":
            os.posix_fallocate(journal.fileno(), 0, 100)
        else:
            journal.write(b"old" * (10_000 if change == "upload" else 1))
            os.fsync(journal.fileno())

    def create_file(name):
        (mount.path / name).touch()
        return json.loads(cluster.run_command("stat", f"/{name}", "--json"))["log_group"]

    cluster, proxy = commit_proxied_cluster, commit_proxied_cluster.proxy
    mount = start_delayed_mount(cluster, start_mount)
    other_mount = start_mount(cluster=cluster)
    proxy.lock_group = create_file("db")
    name = next(name for name in map(str, range(100)) if create_file(name) != proxy.lock_group)
    with (
        (mount.path / "db").open("wb") as database,
        ExitStack() as stack,
        ThreadPoolExecutor() as executor,
    ):
        journal = stack.enter_context((mount.path / name).open("wb", buffering=0))
        fcntl.lockf(database, fcntl.LOCK_EX)
        proxy.armed.set()
        result = executor.submit(change_journal)
        try:
            assert proxy.held.wait(TIMEOUT_SECONDS)
            with (other_mount.path / "db").open("r+b") as successor:
                fcntl.lockf(successor, fcntl.LOCK_EX)
                (other_mount.path / name).write_bytes(b"new")
            proxy.released.set()
            assert proxy.answered.wait(TIMEOUT_SECONDS)
        finally:
            proxy.released.set()
            proxy.answered.set()
        result.exception()
        with expect_error(errno.ESTALE) if change in ("inline", "upload") else nullcontext():
            journal.close()
    assert (other_mount.path / name).read_bytes() == b"new"
    assert result.exception().errno in (errno.ESTALE, errno.EIO)


CHANGE_UNDER_LOCK = """import fcntl, os, sys
lock, data = (os.open(path, os.O_RDWR) for path in sys.argv[1:3])
fcntl.flock(lock, fcntl.LOCK_EX)
input("locked\\n")
exec(sys.argv[3])"""


@pytest.mark.parametrize(
    "statement",
    [
        "os.write(data, b'x')",
        "os.write(data, bytes(100_000))",
        "os.ftruncate(data, 0)",
        "os.unlink(sys.argv[2])",
    ],
    ids=["inline", "upload", "truncate", "unlink"],
)
def test_delayed_change_of_a_killed_holder_precedes_its_unlock(start_mount, tmp_path, statement):
    def write_under_lock():
        with (other_mount.path / "lock").open("rb") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            (other_mount.path / "data").write_bytes(b"new")

    proxy = CommitDelayingProxy()
    proxy.COMMITS, proxy.RENEW_LEASE = (*proxy.COMMITS, proxy.CHANGE_NAMESPACE), None
    with run_proxied_cluster(tmp_path / "cluster", proxy, "60s") as cluster:
        mount, other_mount = start_delayed_mount(cluster, start_mount), start_mount(cluster=cluster)
        paths = [mount.path / "lock", mount.path / "data"]
        for path in paths:
            path.write_bytes(b"old")
        command = [sys.executable, "-c", CHANGE_UNDER_LOCK, *paths, statement]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        with subprocess.Popen(command, 0, **pipes) as holder, ThreadPoolExecutor() as executor:
            try:
                holder.stdout.readline()
                proxy.armed.set()
                holder.stdin.write(b"\n")
                assert proxy.held.wait(TIMEOUT_SECONDS)
                holder.kill()
                holder.wait(TIMEOUT_SECONDS)
                successor = executor.submit(write_under_lock)
                # The lock may be granted before or after the delayed request arrives.
                wait([successor], 3)
            finally:
                holder.kill()
                proxy.released.set()
            successor.result(TIMEOUT_SECONDS)
        assert proxy.answered.wait(TIMEOUT_SECONDS)
        assert (other_mount.path / "data").read_bytes() == b"new"


def test_shared_lock_fails_if_it_expires_before_it_pins_a_version(
    commit_proxied_cluster, start_mount
):
    cluster, proxy = commit_proxied_cluster, commit_proxied_cluster.proxy
    mount, other_mount = start_delayed_mount(cluster, start_mount), start_mount(cluster=cluster)
    with (
        (other_mount.path / "db").open("wb", buffering=0) as successor,
        (mount.path / "db").open("rb") as reader,
        ThreadPoolExecutor() as executor,
    ):
        # The proxy would otherwise take the deferred pin of the open for that of the lock.
        wait_until(lambda: json.loads(cluster.run_command("pin", "ls", "--json")))
        successor.write(b"old")
        proxy.lock_group = json.loads(cluster.run_command("stat", "/db", "--json"))["log_group"]
        proxy.COMMITS = (proxy.ACQUIRE_PIN,)
        proxy.armed.set()
        lock = executor.submit(fcntl.lockf, reader, fcntl.LOCK_SH)
        try:
            assert proxy.held.wait(TIMEOUT_SECONDS)
            fcntl.lockf(successor, fcntl.LOCK_EX)
            successor.write(b"half")
        finally:
            proxy.released.set()
            proxy.answered.set()
        with expect_error(errno.ESTALE):
            lock.result()
