"""A rename or unlink that the network delays until the lock of its process has expired."""

import errno
import fcntl
import signal
import socket
import threading
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
from cluster_fixtures import Cluster

DIRECTORY = "guarded-directory"
TIMEOUT_SECONDS = 60


class DelayingProxy:
    """Relays connections, and delays the first rename or unlink in `DIRECTORY` once it is armed."""

    def __init__(self):
        self.armed, self.held, self.released, self.answered = (threading.Event() for _ in range(4))
        self.held_socket = None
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

    def copy_bytes(self, source, destination):
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                # The request names the directory in its change and in two preconditions.
                if self.armed.is_set() and data.count(DIRECTORY.encode()) >= 3:
                    self.armed.clear()
                    self.held_socket = destination
                    self.held.set()
                    self.released.wait()
                elif source is self.held_socket and self.released.is_set():
                    self.answered.set()
                destination.sendall(data)
        with suppress(OSError):
            destination.shutdown(socket.SHUT_WR)


@pytest.fixture(scope="module")
def proxied_cluster(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("proxied"), "--no-tls", "--lease-timeout", "2s")
    cluster.stop()
    cluster.proxy = DelayingProxy()
    for path in cluster.directory.glob("nodes/*.toml"):
        text = path.read_text()
        host, port = tomllib.loads(text)["address"].split(":")
        with socket.create_server((host, 0)) as reservation:
            target = reservation.getsockname()
        path.write_text(f'listen_address = "{host}:{target[1]}"\n{text}')
        cluster.proxy.start_listener((host, int(port)), target)
    cluster.start()
    yield cluster
    cluster.stop()
    for listener in cluster.proxy.listeners:
        listener.shutdown(socket.SHUT_RDWR)
        listener.close()


@pytest.mark.parametrize("operation", ["unlink", "rename"])
def test_delayed_change_under_an_expired_lock_has_no_effect(
    proxied_cluster, start_mount, operation
):
    proxy = proxied_cluster.proxy
    for event in (proxy.held, proxy.released, proxy.answered):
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
