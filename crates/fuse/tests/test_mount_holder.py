"""If a killed mount cannot be resumed, copies fail instead of using Linux's cache."""

import errno
import mmap
import os
import select
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from cluster_fixtures import wait_until
from mount_calls import MIB, is_mounted, read_with_sendfile
from mount_process import Mount

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="fanotify needs root")

# Passes descriptors as systemd does. The first argument lists their present numbers.
SERVICE_LAUNCHER = """import fcntl, os, sys
copies = [fcntl.fcntl(int(number), fcntl.F_DUPFD_CLOEXEC, 500) for number in sys.argv[1].split()]
os.closerange(3, 500)
for index, descriptor in enumerate(copies):
    os.dup2(descriptor, 3 + index)
os.environ.update(LISTEN_PID=str(os.getpid()), LISTEN_FDS=str(len(copies)))
os.execvp(sys.argv[2], sys.argv[2:])"""


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def mount_point(tmp_path):
    (path := tmp_path / "mount").mkdir()
    return path


@pytest.fixture
def start_process(cluster, mount_point, stack):
    """A function that starts a mount which the test may kill, and whose successors fail to start."""

    def start(*options, launcher=(), cluster=cluster, pass_fds=()):
        config = mount_point.with_name(f"{uuid.uuid4()}.toml")
        shutil.copy(cluster.config, config)
        options = [*options, "--config", config]
        mount = Mount(cluster, mount_point, options, launcher, process_group=0, pass_fds=pass_fds)
        stack.enter_context(mount).find_holder()
        config.unlink()
        mount.process.mount = mount
        return mount.process

    return start


def wait_for_last_holder(process, stack):
    """Return a pidfd of the holder that has given up restarting the killed mount `process`."""

    def list_denying_holders():
        with suppress(OSError):
            process_ids = process.mount.list_process_ids()
            return [id for id in process_ids if os.readlink(f"/proc/{id}/cwd") == "/"]

    process.wait(60)
    wait_until(list_denying_holders)
    stack.callback(os.close, descriptor := os.pidfd_open(list_denying_holders()[0]))
    return descriptor


@pytest.fixture
def open_source(mount_point, stack):
    """A function that opens a file read-write, and has Linux cache its three bytes."""

    def open_cached(path):
        wait_until(lambda: is_mounted(mount_point))
        stream = Path(f"{mount_point}{path}").open("w+b", buffering=0)  # noqa: SIM115
        stack.callback(close_source, stream)
        stream.write(b"old")
        with mmap.mmap(stream.fileno(), 3, access=mmap.ACCESS_COPY) as mapping:
            assert mapping[:] == b"old"
        return stream

    return open_cached


def close_source(stream):
    with suppress(OSError):
        stream.close()


def unmount_lazily(path):
    subprocess.run(["umount", "--lazy", "--no-canonicalize", "--quiet", path], check=False)


def list_children(process):
    child_ids = []
    for thread_id in os.listdir(f"/proc/{process.pid}/task"):
        with suppress(OSError):
            child_ids += Path(f"/proc/{process.pid}/task/{thread_id}/children").read_text().split()
    return child_ids


def open_holder(process, stack):
    """Return a pidfd of the only child of the mount `process`."""
    wait_until(lambda: list_children(process))
    [child_id] = list_children(process)
    # The holder sets its name once it ignores SIGTERM.
    wait_until(lambda: Path(f"/proc/{child_id}/comm").read_text() == "mount-holder\n")
    stack.callback(os.close, descriptor := os.pidfd_open(int(child_id)))
    return descriptor


def wait_for_exit(pidfd):
    assert select.select([pidfd], [], [], 60)[0]


def kill_holder(process, stack):
    signal.pidfd_send_signal(holder := open_holder(process, stack), signal.SIGKILL)
    wait_for_exit(holder)


def start_copy(executor, source):
    """Return the future of a `sendfile`, once that waits for its permission event."""
    thread_id = executor.submit(threading.get_native_id).result()
    copy = executor.submit(read_with_sendfile, source.fileno())
    wait_until(lambda: copy.done() or "fanotify" in Path(f"/proc/{thread_id}/wchan").read_text())
    return copy


def assert_copies_fail(source):
    reader, writer = os.pipe()
    with open(reader), open(writer, "w"):
        for offset in (0, 3):
            with pytest.raises(PermissionError):
                os.sendfile(writer, source.fileno(), offset, MIB)
            with pytest.raises(PermissionError):
                os.splice(source.fileno(), writer, MIB, offset)
            with pytest.raises(PermissionError):
                os.copy_file_range(source.fileno(), source.fileno(), MIB, offset, 2 * MIB)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGUSR1])
def test_holder_denies_copies_until_the_last_close(
    start_process, open_source, mount_point, file, stack, signal_number
):
    process = start_process()
    sources = [open_source(file.path) for _ in range(16)]
    # The first read of a descriptor assigns it to one of several groups.
    for source in sources[1:]:
        assert os.pread(source.fileno(), 3, 0) == b"old"
    signal.pidfd_send_signal(open_holder(process, stack), signal.SIGTERM)
    os.killpg(process.pid, signal_number)
    holder = wait_for_last_holder(process, stack)
    file.write(0, b"new data")
    assert_copies_fail(sources[0])
    unmount_lazily(mount_point)
    for source in sources:
        assert_copies_fail(source)
        close_source(source)
    wait_for_exit(holder)


def test_holder_denies_a_copy_that_the_mount_was_checking(
    private_cluster, start_process, open_source, stack
):
    def has_received_event():
        with suppress(OSError):
            links = Path(f"/proc/{process.pid}/task").glob("*/fd/*")
            return any(os.readlink(link).startswith(source.name) for link in links)

    process = start_process("--timeout", "10m", cluster=private_cluster)
    source = open_source("/grid")
    private_cluster.kill_node(0)
    private_cluster.kill_node(1)
    with ThreadPoolExecutor(1) as executor, ExitStack() as cleanup:
        cleanup.callback(process.mount.abort)
        copy = start_copy(executor, source)
        wait_until(has_received_event)
        process.kill()
        assert copy.exception(60).errno == errno.EPERM


def test_mount_replaces_a_killed_holder(start_process, open_source, file, stack):
    process = start_process()
    source = open_source(file.path)
    first_children = list_children(process)
    kill_holder(process, stack)
    wait_until(lambda: list_children(process) not in ([], first_children))
    process.kill()
    wait_for_last_holder(process, stack)
    assert_copies_fail(source)


def test_holder_exits_with_a_terminated_mount(start_mount, stack):
    mount = start_mount()
    holder = open_holder(mount.process, stack)
    mount.stop()
    wait_for_exit(holder)


def test_holder_does_not_keep_a_mount_namespace_alive(start_process, mount_point, file, stack):
    process = start_process(launcher=["unshare", "--mount"])
    wait_until(Path(f"/proc/{process.pid}/root{mount_point}{file.path}").exists)
    process.kill()
    wait_until(lambda: not process.mount.list_process_ids())


class MockServiceManager:
    """The notification socket and the descriptor store of one service."""

    def __init__(self, stack):
        self.stored_descriptors = []
        self.socket = stack.enter_context(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        self.socket.bind(f"{stack.enter_context(tempfile.TemporaryDirectory())}/notify")
        self.socket.settimeout(60)
        stack.callback(self.remove_descriptors)

    def start_service(self, start_process, *options):
        variables = [f"NOTIFY_SOCKET={self.socket.getsockname()}"]
        if self.stored_descriptors:
            variables.append(f"LISTEN_FDNAMES={':'.join(self.list_names())}")
        descriptors = [descriptor for _, descriptor in self.stored_descriptors]
        numbers = " ".join(map(str, descriptors))
        launcher = ["env", *variables, sys.executable, "-c", SERVICE_LAUNCHER, numbers]
        return start_process(*options, launcher=launcher, pass_fds=descriptors)

    def receive_until(self, expected_key):
        fields = {}
        while fields.get(expected_key) != "1":
            message, descriptors, _, _ = socket.recv_fds(self.socket, 4096, 128)
            fields = dict(line.split("=") for line in message.decode().splitlines())
            if fields.get("FDSTORE") == "1":
                self.stored_descriptors += [(fields["FDNAME"], number) for number in descriptors]
            if fields.get("FDSTOREREMOVE") == "1":
                self.remove_descriptors(fields["FDNAME"])

    def list_names(self):
        return [name for name, _ in self.stored_descriptors]

    def remove_descriptors(self, name=None):
        for entry in [entry for entry in self.stored_descriptors if name in (None, entry[0])]:
            self.stored_descriptors.remove(entry)
            os.close(entry[1])


def test_restarted_service_denies_the_copies_of_its_killed_predecessor(
    start_process, open_source, mount_point, file, stack
):
    manager = MockServiceManager(stack)
    process = manager.start_service(start_process)
    manager.receive_until("READY")
    first_names, source = manager.list_names(), open_source(file.path)
    assert len(first_names) == 4
    process.send_signal(signal.SIGSTOP)
    kill_holder(process, stack)
    process.kill()
    process.wait(60)
    unmount_lazily(mount_point)
    file.write(0, b"new data")

    with ThreadPoolExecutor(1) as executor, ExitStack() as cleanup:
        cleanup.callback(manager.remove_descriptors)
        copy = start_copy(executor, source)
        assert not copy.done()
        cleanup.callback(manager.start_service(start_process).kill)
        assert copy.exception(60).errno == errno.EPERM
        cleanup.pop_all()
    manager.receive_until("READY")
    assert_copies_fail(source)
    assert Path(source.name).read_bytes() == b"new data"
    assert len(manager.list_names()) == 8

    close_source(source)
    for _ in set(first_names):
        manager.receive_until("FDSTOREREMOVE")
    assert len(manager.list_names()) == 4 and set(manager.list_names()).isdisjoint(first_names)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_accepts_the_unit(tmp_path):
    source = Path(__file__).parents[3] / "deploy/piecelog-mount.service"
    unit = tmp_path / source.name
    unit.write_text(source.read_text().replace("/usr/local/bin/piecelog", shutil.which("piecelog")))
    command = ["systemd-analyze", "verify", "--recursive-errors=no", unit]
    assert subprocess.check_output(command, stderr=subprocess.STDOUT) == b""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Linux allows unguarded reads")
def test_copy_does_not_end_early_after_the_mount_and_its_holder_are_killed(
    start_process, open_source, file, stack
):
    process = start_process()
    source = open_source(file.path)
    process.send_signal(signal.SIGSTOP)
    kill_holder(process, stack)
    process.kill()
    process.wait(60)
    file.write(0, b"new data")
    with suppress(OSError), open(os.memfd_create("output"), "wb") as output:
        assert os.sendfile(output.fileno(), source.fileno(), 3, MIB) == 5
