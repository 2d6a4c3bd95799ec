"""`--write-back` buffers the writes to a file that only one mount is changing."""

import errno
import fcntl
import mmap
import os
import random
import select
import sqlite3
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import pytest
from cluster_fixtures import wait_until
from mount_calls import (
    FLOCK_STRUCTURE,
    MIB,
    allow_refusal,
    expect_error,
    open_failing,
    read_with_sendfile,
)
from mount_process import Mount
from process_helpers import pause_cluster, pause_processes
from test_mount_resumption import KERNEL_VERSION
from test_mount_shutdown import detach_mount

import piecelog


@pytest.fixture
def mount(start_mount):
    return start_mount("--write-back")


@pytest.fixture
def path(mount, file):
    return mount.path / file.path[1:]


def write_lines(stream, line_count):
    data = b"".join(b"%07d\n" % index for index in range(line_count))
    for offset in range(0, len(data), 8):
        assert stream.write(data[offset : offset + 8]) == 8
    return data


@pytest.mark.parametrize("mode", ["wb", "ab", "r+b", "a+b"])
def test_small_writes_share_versions_and_are_committed_at_close(mount, path, file, mode):
    with path.open(mode, buffering=0) as stream:
        data = write_lines(stream, 2000)
        assert stream.tell() == len(data)
    version, content = file.read()
    assert content == data and version < 200


def test_own_truncation_does_not_end_the_buffering(path, file):
    """HDF5 begins each file in this way."""
    with path.open("wb", buffering=0) as stream:
        stream.write(b"header")
        stream.truncate(100)
        write_lines(stream, 200)
    assert file.stat().version < 100


def test_buffer_is_committed_without_a_request(path, file):
    with path.open("wb", buffering=0) as stream:
        data = write_lines(stream, 2)
        assert file.wait_for_version(2, timeout=30) == 2
        assert file.read(version=2).data == data


@pytest.mark.parametrize("end_writes", [os.fsync, lambda stream: os.close(os.dup(stream.fileno()))])
def test_synced_writes_do_not_depend_on_the_mount(mount, path, file, end_writes):
    with path.open("wb", buffering=0) as stream:
        data = write_lines(stream, 100)
        end_writes(stream)
        with pause_processes(mount.process.pid):
            assert file.read().data == data


@pytest.mark.parametrize(
    ("open_flag", "write_flag"),
    [(os.O_SYNC, 0), (os.O_DSYNC, 0), (0, os.RWF_SYNC), (0, os.RWF_DSYNC)],
)
def test_synchronous_writes_are_not_buffered(path, file, open_flag, write_flag):
    with open(os.open(path, os.O_WRONLY | open_flag), "wb", buffering=0) as stream:
        data = write_lines(stream, 20)
        for offset in range(20):
            os.pwritev(stream.fileno(), [b"x"], offset, write_flag)
    version, content = file.read()
    assert content == b"x" * 20 + data[20:]
    for age in range(21):
        assert file.read(version=version - age).data.count(b"x") == 20 - age


OBSERVERS = {
    "read": lambda file, _: file.read().data,
    "stat": lambda file, _: file.read(version=file.stat().version).data,
    "tag": lambda file, _: file.read(version=file.add_tag("step")).data,
    "collective-tag": lambda file, _: (
        file.read(version=file.add_tag("s", rank=0, rank_count=1)).data
    ),
    "clone": lambda file, _: file.clone(f"{file.path}-clone").read().data,
    "append": lambda file, _: file.read(0, file.append(b"x").offset).data,
    "other-mount": lambda _, paths: paths[1].read_bytes(),
    "same-mount": lambda _, paths: paths[0].read_bytes(),
}


@pytest.mark.parametrize("observer", OBSERVERS)
def test_other_client_sees_the_buffered_writes(start_mount, path, file, observer):
    paths = [path, start_mount().path / file.path[1:]]
    with path.open("wb", buffering=0) as stream:
        data = write_lines(stream, 20)
        assert OBSERVERS[observer](file, paths) == data


def test_later_write_of_another_client_wins(path, file):
    with path.open("r+b", buffering=0) as stream:
        write_lines(stream, 20)
        file.write(152, b"the last")
        assert os.pread(stream.fileno(), 8, 152) == b"the last"
    assert file.read(152, 8).data == b"the last"


def test_random_calls_equal_those_on_a_local_file(path, file, tmp_path):
    generator = random.Random(1)

    def generate_call():
        offset, length = generator.randrange(3 * MIB), int(2 ** generator.uniform(0, 21))
        data = generator.randbytes(length)
        calls = {
            lambda descriptor: os.pwrite(descriptor, data, offset): 20,
            lambda descriptor: os.pwritev(descriptor, [data[:999]] * 300, offset, os.RWF_APPEND): 2,
            lambda descriptor: os.pread(descriptor, length, offset): 20,
            lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END): 1,
            lambda descriptor: os.fstat(descriptor).st_size: 1,
            lambda descriptor: os.ftruncate(descriptor, offset): 1,
            lambda descriptor: os.posix_fallocate(descriptor, offset, length): 1,
        }
        return generator.choices(list(calls), calls.values())[0]

    initial_data = generator.randbytes(2 * MIB)
    file.write(0, initial_data)
    (local_path := tmp_path / "local").write_bytes(initial_data)
    with path.open("r+b") as stream, local_path.open("r+b") as local:
        for _ in range(300):
            call = generate_call()
            assert call(stream.fileno()) == call(local.fileno())
    assert file.read().data == local_path.read_bytes()
    file.truncate(0)


def test_call_beyond_the_buffer_follows_the_earlier_writes(path, file):
    data = random.randbytes(17 * MIB)
    with path.open("r+b", buffering=0) as stream:
        write_lines(stream, 20)
        assert os.pwrite(stream.fileno(), data, 8) == len(data)
        stream.seek(0)
        lines = write_lines(stream, 3)
        assert os.pread(stream.fileno(), 20 * MIB, 0) == lines + data[16:]
    file.truncate(0)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can map the latest version")
def test_cached_pages_follow_the_buffered_writes(path):
    with path.open("r+b", buffering=0) as stream, open(f"{path}@", "rb") as follower:
        data = write_lines(stream, 20)
        with mmap.mmap(follower.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ) as mapping:
            assert mapping[:] == data
        data += write_lines(stream, 20)
        with allow_refusal():
            assert read_with_sendfile(follower.fileno()) == data
        assert follower.read() == data


def test_modification_time_is_not_reset_by_earlier_writes(path):
    with path.open("wb", buffering=0) as stream:
        write_lines(stream, 20)
        os.utime(stream.fileno(), (1000, 1000))
    assert path.stat().st_mtime == 1000


def test_appends_of_two_mounts_keep_their_order(start_mount, path, file):
    def append_lines(name, path):
        with open(path, "ab", buffering=0) as stream:
            stream.writelines(b"%c %d\n" % (name, index) for index in range(300))

    paths = [path, f"{start_mount('--write-back').path}{file.path}"] * 2
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(append_lines, b"abcd", paths))
    lines = [line.split() for line in file.read().data.splitlines()]
    for name in (b"a", b"b", b"c", b"d"):
        assert [int(index) for other, index in lines if other == name] == list(range(300))


def test_sqlite_transactions_of_two_mounts_are_serial(start_mount, path, file):
    paths = [path, f"{start_mount('--write-back').path}{file.path}"]
    with ExitStack() as stack:
        connections = [stack.enter_context(closing(sqlite3.connect(path))) for path in paths]
        connections[0].execute("create table t(x)")
        for index, connection in enumerate(connections * 4):
            connection.execute("pragma synchronous = off")
            assert connection.execute("select count(*) from t").fetchone() == (index,)
            with connection:
                connection.execute("insert into t values(zeroblob(20000))")


def test_unlock_commits_the_writes_under_the_lock(mount, path, file):
    with path.open("wb", buffering=0) as stream, path.with_name("lock").open("wb") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        data = write_lines(stream, 20)
        fcntl.flock(lock, fcntl.LOCK_UN)
        with pause_processes(mount.process.pid):
            assert file.read().data == data


def request_flock(stream):
    fcntl.flock(stream, fcntl.LOCK_EX | fcntl.LOCK_NB)


def request_ofd_lock(stream):
    fcntl.fcntl(stream, fcntl.F_OFD_SETLK, FLOCK_STRUCTURE.pack(fcntl.F_WRLCK, 0, 0, 0, 0))


@pytest.mark.parametrize("request_lock", [request_flock, request_ofd_lock])
def test_release_of_a_closed_descriptor_spares_the_next_lock(start_mount, path, file, request_lock):
    """The kernel gives the next open the same lock owner, while the release still commits the log."""

    def is_granted(stream):
        with suppress(BlockingIOError):
            request_lock(stream)
            return True
        return False

    other_path, data = start_mount().path / file.path[1:], bytes(3 * MIB)
    with path.with_name("log").open("wb", buffering=0) as log, other_path.open("wb") as other:
        for _ in range(5):
            first = os.open(path, os.O_WRONLY)
            wait_until(lambda: is_granted(first))  # noqa: B023
            for _ in range(2):
                os.pwrite(log.fileno(), data, 0)
            os.close(first)
            second = os.open(path, os.O_WRONLY)
            try:
                wait_until(lambda: is_granted(second))  # noqa: B023
                os.fsync(log)
                assert not is_granted(other)
            finally:
                os.close(second)


def buffer_during_outage(cluster, stream, interrupt_mount):
    """Leave a write in the buffer that has never been sent. Each attempt appends to the file."""
    while True:
        start_time = time.monotonic()
        os.fsync(stream)
        write_lines(stream, 2)
        with pause_cluster(cluster):
            # Only a recently renewed delegation accepts a write.
            if time.monotonic() - start_time < 1:
                stream.write(b"sent")
                # The mount commits one batch at a time.
                time.sleep(0.5)
                stream.write(b"late")
                return interrupt_mount()


def test_late_data_of_a_paused_mount_is_refused(private_cluster, start_mount):
    mount = start_mount("--write-back", cluster=private_cluster)
    with (
        piecelog.connect(private_cluster.config) as client,
        open_failing(mount.path / "file", "ab", errno.ESTALE) as stream,
    ):
        file = client.open("/file")
        with ExitStack() as stack:
            pause = pause_processes(mount.process.pid)
            buffer_during_outage(private_cluster, stream, lambda: stack.enter_context(pause))
            version = file.append(b"other").version
        for call in (lambda: os.fsync(stream), lambda: stream.write(b"more")):
            with expect_error(errno.ESTALE):
                call()
        assert file.stat().version == version and b"late" not in file.read().data


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="Linux cannot resend requests")
def test_crash_fails_only_the_descriptors_with_uncommitted_writes(private_cluster, start_mount):
    mount = start_mount("--write-back", cluster=private_cluster)
    with (
        (mount.path / "synced").open("ab", buffering=0) as synced,
        open_failing(mount.path / "file", "ab", errno.EIO) as stream,
    ):
        data = write_lines(synced, 20)
        os.fsync(synced)
        buffer_during_outage(private_cluster, stream, mount.kill)
        os.statvfs(mount.path)
        with expect_error(errno.EIO):
            stream.write(b"more")
        data += write_lines(synced, 20)
    assert subprocess.check_output(["cat", mount.path / "synced"]) == data


def lose_buffer(cluster, mount, stream):
    with piecelog.connect(cluster.config) as client, ExitStack() as stack:
        pause = pause_processes(mount.process.pid)
        buffer_during_outage(cluster, stream, lambda: stack.enter_context(pause))
        client.open("/file").append(b"other")


def test_fsync_of_other_descriptors_reports_a_lost_buffer_once(private_cluster, start_mount):
    mount = start_mount("--write-back", cluster=private_cluster)
    with (path := mount.path / "file").open("ab") as earlier:
        with open_failing(path, "ab", errno.ESTALE) as stream:
            lose_buffer(private_cluster, mount, stream)
            with path.open("rb") as later, expect_error(errno.ESTALE):
                os.fsync(later)
        with expect_error(errno.ESTALE):
            os.fsync(earlier)
        os.fsync(earlier)


def test_redirection_in_a_child_does_not_consume_the_report_of_a_loss(private_cluster, start_mount):
    mount = start_mount("--write-back", cluster=private_cluster)
    with open_failing(path := mount.path / "file", "ab", errno.ESTALE) as stream:
        lose_buffer(private_cluster, mount, stream)
        subprocess.check_call(["sh", "-c", "true > /dev/null"], stdout=stream)
    with path.open("rb") as later:
        with expect_error(errno.ESTALE):
            os.fsync(later)
        os.fsync(later)


def test_each_call_of_a_descriptor_fails_after_its_buffer_is_lost(private_cluster, start_mount):
    mount = start_mount("--write-back", cluster=private_cluster)
    with open_failing(mount.path / "file", "a+b", errno.ESTALE) as stream:
        descriptor = stream.fileno()
        lose_buffer(private_cluster, mount, stream)
        target = os.open(mount.path / "copy", os.O_WRONLY | os.O_CREAT)
        try:
            with pytest.raises(OSError):
                os.copy_file_range(descriptor, target, MIB, 0, 0)
        finally:
            with suppress(OSError):
                os.close(target)
        with pytest.raises(OSError):
            read_with_sendfile(descriptor)
        for call in [
            lambda: os.fstat(descriptor),
            lambda: os.lseek(descriptor, 0, os.SEEK_END),
            lambda: os.lseek(descriptor, 0, os.SEEK_HOLE),
            lambda: fcntl.flock(descriptor, fcntl.LOCK_EX),
            lambda: fcntl.lockf(descriptor, fcntl.LOCK_SH),
            lambda: os.utime(descriptor),
            lambda: os.fchmod(descriptor, 0o600),
            lambda: os.setxattr(descriptor, "user.units", b"K"),
        ]:
            with expect_error(errno.ESTALE):
                call()


EXITING_JOB = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT | os.O_APPEND)
for data in [b"one", b"two"]:
    os.write(descriptor, data)
print(flush=True)
input()
os.write(descriptor, b"sent")
# The mount commits one batch at a time.
time.sleep(0.5)
os.write(descriptor, b"late")
print(flush=True)
"""


def exit_during_outage(cluster, path):
    """Leave a write in the buffer of a job that has exited. Return the context that ends the outage."""
    command = [sys.executable, "-c", EXITING_JOB, path]
    while True:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
        with subprocess.Popen(command, **pipes) as job, ExitStack() as outage:
            job.stdout.readline()
            outage.enter_context(pause_cluster(cluster))
            job.stdin.write(b"\n")
            # Only a recently renewed delegation accepts a write, so a slow attempt is repeated.
            if select.select([job.stdout], [], [], 5)[0]:
                assert job.wait(60) == 0
                return outage.pop_all()


@pytest.mark.parametrize("begin_stop", [Mount.begin_termination, detach_mount])
def test_stop_waits_for_the_buffer_of_an_exited_job(private_cluster, start_mount, begin_stop):
    mount = start_mount("--write-back", cluster=private_cluster)
    with exit_during_outage(private_cluster, mount.path / "file"):
        begin_stop(mount)
        with pytest.raises(subprocess.TimeoutExpired):
            mount.process.wait(8)
    assert mount.process.wait(60) == 0
    with piecelog.connect(private_cluster.config) as client:
        assert client.open("/file").read().data.endswith(b"sentlate")


def test_next_fsync_reports_the_lost_buffer_of_an_exited_job(private_cluster, start_mount):
    mount = start_mount("--write-back", cluster=private_cluster)
    outage = exit_during_outage(private_cluster, mount.path / "file")
    with pause_processes(mount.process.pid):
        outage.close()
        with piecelog.connect(private_cluster.config) as client:
            client.open("/file").append(b"other")
    # This waits for the failure of the commit.
    (mount.path / "file").stat()
    with (mount.path / "file").open("rb") as stream:
        with expect_error(errno.ESTALE):
            os.fsync(stream)
        os.fsync(stream)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mount does not receive syncfs")
def test_syncfs_reports_a_lost_buffer(private_cluster, start_mount):
    mount = start_mount("--write-back", cluster=private_cluster)
    with open_failing(mount.path / "file", "ab", errno.ESTALE) as stream:
        lose_buffer(private_cluster, mount, stream)
        exit_status = subprocess.call(["sync", "--file-system", mount.path])
    assert exit_status != 0
