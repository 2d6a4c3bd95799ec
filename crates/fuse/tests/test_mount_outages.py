"""A call waits until an outage has ended, or until its caller is killed."""

import errno
import fcntl
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from pathlib import Path

import pytest
from cluster_fixtures import wait_until
from mount_calls import (
    MIB,
    WITHOUT_PTRACE,
    expect_error,
    is_waiting_for_mount,
    open_failing,
    submit_blocked_call,
)
from process_helpers import pause_cluster, pause_processes

import piecelog

# The default timeout of the other clients is 60 s.
LONG_OUTAGE_SECONDS = 65
# Runs the statement argv[2] on the open file argv[1], after a line of input.
CALLER = """import fcntl, os, signal, sys
signal.signal(signal.SIGUSR1, lambda *_: None)
path = sys.argv[1]
reader, writer = os.open(path, os.O_RDONLY), os.open(path, os.O_RDWR)
fcntl.lockf(writer, fcntl.LOCK_EX, 1)
print(flush=True)
input()
print(flush=True)
exec(sys.argv[2])"""


@pytest.fixture
def grid(private_cluster):
    with piecelog.connect(private_cluster.config) as client:
        file = client.create("/grid")
        file.write(0, b"x" * 8 * MIB)
        yield file


@pytest.fixture
def start_caller():
    def start(*command, **options):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        process = stack.enter_context(subprocess.Popen(command, **pipes, **options))
        stack.callback(process.kill)
        process.first_line = process.stdout.readline()
        return process

    with ExitStack() as stack:
        yield start


def begin_call(process):
    process.stdin.write(b"\n")
    process.stdout.readline()
    wait_until(lambda: is_waiting_for_mount(process.pid))


def test_calls_outlast_a_long_outage(private_cluster, start_mount, start_caller, grid, tmp_path):
    """Open MPI ignores the error of a write."""
    mount = start_mount(cluster=private_cluster).path
    source = Path(__file__).with_name("programs") / "write_after_input.c"
    subprocess.check_call(["mpicc.openmpi", source], cwd=tmp_path)
    (mount / "mpi").touch()
    command = ["mpiexec.openmpi", "-n", "1", tmp_path / "a.out", mount / "mpi"]
    job = start_caller(*command, env=private_cluster.get_environment())
    with (
        (mount / "grid").open("rb", buffering=0) as reader,
        (mount / "log").open("ab", buffering=0) as log,
        ThreadPoolExecutor() as executor,
    ):
        reader.read(1)
        with pause_cluster(private_cluster):
            job.stdin.write(b"\n")
            wait_until(lambda: is_waiting_for_mount(int(job.first_line)))
            read = submit_blocked_call(executor, reader.read, 4 * MIB)
            append = submit_blocked_call(executor, log.write, b"a" * 3 * MIB)
            creation = submit_blocked_call(executor, (mount / "new").mkdir)
            assert not wait([read, append, creation], LONG_OUTAGE_SECONDS).done
        assert (read.result(), append.result(), creation.result()) == (
            b"x" * 4 * MIB,
            3 * MIB,
            None,
        )
    assert job.wait(60) == 0
    assert (mount / "mpi").read_bytes() == b"w" * 65536
    assert (mount / "log").read_bytes() == b"a" * 3 * MIB


@pytest.mark.parametrize(
    "statement",
    [
        "os.pwrite(writer, b'new', 0)",
        "os.pread(reader, 1 << 20, 0)",
        "os.ftruncate(writer, 0)",
        "os.open(path, os.O_RDONLY)",
        "os.close(writer)",
        "fcntl.lockf(writer, fcntl.LOCK_EX)",
    ],
)
def test_only_a_fatal_signal_ends_a_wait(
    private_cluster, start_mount, start_caller, grid, statement
):
    path = start_mount(cluster=private_cluster).path / "grid"
    caller = start_caller(sys.executable, "-c", CALLER, path, statement)
    with pause_cluster(private_cluster):
        begin_call(caller)
        caller.send_signal(signal.SIGUSR1)
        with pytest.raises(subprocess.TimeoutExpired):
            caller.wait(2)
        caller.terminate()
        assert caller.wait(60) == -signal.SIGTERM
    with path.open("r+b") as successor:
        fcntl.lockf(successor, fcntl.LOCK_EX)


def test_write_of_a_killed_caller_is_not_repeated(private_cluster, start_mount, start_caller, grid):
    mount = start_mount(cluster=private_cluster)
    statement = "os.pwrite(writer, bytes(1 << 20), 0)"
    caller = start_caller(sys.executable, "-c", CALLER, mount.path / "grid", statement)
    private_cluster.stop()
    try:
        begin_call(caller)
        caller.kill()
        caller.wait(60)
    finally:
        private_cluster.start()
    assert (mount.path / "grid").read_bytes() == b"x" * 8 * MIB
    mount.stop()
    assert grid.stat().version == 1


def test_large_append_outlasts_the_lease_of_its_mount(private_cluster, start_mount, grid):
    mount, data = start_mount(cluster=private_cluster), os.urandom(8 * MIB)
    with (mount.path / "grid").open("ab", buffering=0) as stream, ThreadPoolExecutor() as executor:
        stream.write(b"x")
        with ExitStack() as mount_pause:
            with pause_cluster(private_cluster):
                append = submit_blocked_call(executor, stream.write, data)
                assert not wait([append], 1).done
                mount_pause.enter_context(pause_processes(mount.process.pid))
            grid.append(b"y")
            # The lease timeout is 2 s.
            time.sleep(6)
        assert append.result() == len(data)
    assert grid.read(8 * MIB) == (4, b"xy" + data)


@pytest.mark.parametrize("is_terminated", [False, True])
@pytest.mark.skipif(os.geteuid() != 0, reason="only root has a capability to drop")
def test_read_of_an_unknown_caller_waits_instead_of_returning_a_short_count(
    private_cluster, start_mount, grid, is_terminated
):
    mount = start_mount("--timeout", "2s", cluster=private_cluster, launcher=WITHOUT_PTRACE)
    with (mount.path / "grid").open("rb", buffering=0) as stream, ThreadPoolExecutor() as executor:
        stream.read(1)
        with pause_cluster(private_cluster):
            read = submit_blocked_call(executor, stream.read, 4 * MIB)
            if is_terminated:
                mount.process.terminate()
            assert not wait([read], 6).done
        assert read.result() == b"x" * 4 * MIB


def test_failed_write_fails_the_next_fsync_and_every_close(path, file):
    with open_failing(path, "wb", errno.ESTALE) as stream:
        file.restore(0, fence=True)
        with expect_error(errno.ESTALE):
            stream.write(b"data")
        with expect_error(errno.ESTALE):
            os.close(os.dup(stream.fileno()))
        with expect_error(errno.ESTALE):
            os.fsync(stream)
        os.fsync(stream)
