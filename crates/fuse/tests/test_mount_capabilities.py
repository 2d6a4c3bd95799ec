"""The options for a mount without capabilities neither overwrite data nor return old bytes."""

import errno
import fcntl
import mmap
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest
from cluster_fixtures import is_expired, wait_until
from mount_calls import (
    MIB,
    WITHOUT_FANOTIFY,
    WITHOUT_PTRACE,
    allow_refusal,
    copy_range,
    delay_copy,
    expect_error,
    open_failing,
    read_with_sendfile,
)
from process_helpers import pause_processes

import piecelog

NEEDS_ROOT = pytest.mark.skipif(os.geteuid() != 0, reason="only root has a capability to drop")


@pytest.fixture
def untraced_path(start_mount, file):
    return start_mount("--allow-split-calls", launcher=WITHOUT_PTRACE).path / file.path[1:]


def update_size(descriptor, method):
    {
        "fstat": lambda: os.fstat(descriptor),
        "seek": lambda: os.lseek(descriptor, 0, os.SEEK_END),
        "lock": lambda: fcntl.lockf(descriptor, fcntl.LOCK_SH),
        "write": lambda: os.pwrite(descriptor, b"x", 100),
    }[method]()


@NEEDS_ROOT
def test_append_flag_of_an_unknown_caller_overwrites_no_data(untraced_path, file):
    with open_failing(untraced_path, "wb", errno.EPERM) as stream:
        assert os.pwritev(stream.fileno(), [b"one"], 0, os.RWF_APPEND) == 3
        file.append(b"two")
        with expect_error(errno.EPERM):
            os.pwritev(stream.fileno(), [b"new"], 0, os.RWF_APPEND)
    assert file.read().data == b"onetwo"


@NEEDS_ROOT
def test_copy_of_an_unknown_caller_returns_no_old_bytes(untraced_path, file):
    file.write(0, b"old")
    with (
        untraced_path.open("r+b") as source,
        mmap.mmap(source.fileno(), 3, access=mmap.ACCESS_COPY) as mapping,
    ):
        for data in (b"one", b"two", b"new"):
            assert mapping[:] != data
            file.write(0, data)
            try:
                assert read_with_sendfile(source.fileno()) == data
            except OSError as error:
                assert error.errno == errno.EINVAL


@NEEDS_ROOT
def test_copy_of_an_unknown_caller_does_not_end_at_the_cached_size(untraced_path, file):
    with untraced_path.open("r+b") as source:
        for offset in range(10):
            file.append(b"x")
            try:
                assert copy_range(source.fileno(), untraced_path, offset, MIB) == b"x"
            except PermissionError:
                assert copy_range(source.fileno(), untraced_path, offset, MIB) == b"x"


@NEEDS_ROOT
@pytest.mark.parametrize("is_first_call", [False, True])
@pytest.mark.parametrize("update", ["fstat", "seek", "lock", "write"])
def test_copy_of_an_unknown_caller_does_not_end_at_a_size_that_another_thread_raises(
    untraced_path, file, update, is_first_call
):
    with untraced_path.open("r+b") as stream, ThreadPoolExecutor(1) as executor:
        source = stream.fileno()
        if not is_first_call:
            assert executor.submit(os.pread, source, 1, 0).result() == b""
        file.append(b"data")
        with delay_copy(executor, source, untraced_path, 0) as copy:
            update_size(source, update)
        assert isinstance(copy.exception(), PermissionError)
        assert executor.submit(copy_range, source, untraced_path, 0, 4).result() == b"data"


@NEEDS_ROOT
@pytest.mark.parametrize("update", ["fstat", "seek", "lock", "write"])
def test_read_of_an_unknown_caller_succeeds_after_its_thread_has_raised_the_size(
    untraced_path, file, update
):
    file.append(b"old")
    with untraced_path.open("r+b") as stream:
        assert os.pread(stream.fileno(), 3, 0) == b"old"
        file.append(b"new")
        update_size(stream.fileno(), update)
        assert os.pread(stream.fileno(), 6, 0) == b"oldnew"


@NEEDS_ROOT
@pytest.mark.parametrize("call", ["ftruncate", "fallocate", "copy_file_range"])
def test_read_of_an_unknown_caller_succeeds_after_its_thread_has_extended_the_file(
    untraced_path, client, directory, call
):
    client.create(f"{directory}/source").write(0, bytes(3))
    with untraced_path.open("r+b") as stream, untraced_path.with_name("source").open() as source:
        {
            "ftruncate": lambda: os.ftruncate(stream.fileno(), 3),
            "fallocate": lambda: os.posix_fallocate(stream.fileno(), 0, 3),
            "copy_file_range": lambda: os.copy_file_range(source.fileno(), stream.fileno(), 3),
        }[call]()
        assert os.pread(stream.fileno(), 4, 0) == bytes(3)


@NEEDS_ROOT
def test_allow_cached_size_accepts_each_read_of_an_unknown_caller(start_mount, file):
    mount = start_mount("--allow-split-calls", "--allow-cached-size", launcher=WITHOUT_PTRACE)
    with open(f"{mount.path}{file.path}", "r+b") as stream:
        file.append(b"new")
        assert os.pread(stream.fileno(), 3, 0) == b"new"


@NEEDS_ROOT
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the mount cannot move the position")
def test_append_of_an_unknown_caller_leaves_the_position_at_its_end(untraced_path, file):
    with untraced_path.open("ab", 0) as stream:
        stream.write(b"one")
        file.append(b"other")
        stream.write(b"two")
        assert os.lseek(stream.fileno(), 0, os.SEEK_CUR) == 11


@NEEDS_ROOT
@pytest.mark.xfail(strict=True, raises=PermissionError, reason="all such threads have the ID 0")
def test_caller_outside_the_pid_namespace_reads_what_it_has_appended(cluster, file, tmp_path):
    command = ["unshare", "--pid", "--mount-proc", "--kill-child", "piecelog", "mount"]
    command += ["--allow-split-calls", tmp_path]
    with ExitStack() as stack:
        launcher = stack.enter_context(subprocess.Popen(command, env=cluster.get_environment()))
        stack.callback(launcher.kill)
        path = Path(f"/proc/{launcher.pid}/root{tmp_path}{file.path}")
        wait_until(path.exists)
        stream = stack.enter_context(path.open("r+b", 0))
        stream.write(b"data")
        assert os.pread(stream.fileno(), 4, 0) == b"data"


def test_mount_without_fanotify_caches_no_page_of_the_latest_version(start_mount, file):
    file.write(0, b"old")
    mount = start_mount("--allow-cached-size", launcher=WITHOUT_FANOTIFY)
    with (
        open(f"{mount.path}{file.path}", "r+b") as source,
        mmap.mmap(source.fileno(), 3, access=mmap.ACCESS_COPY) as mapping,
        open(os.memfd_create("output"), "wb", buffering=0) as output,
    ):
        # A missing page gives `EFAULT` here, instead of `SIGBUS`.
        with expect_error(errno.EFAULT):
            output.write(mapping)
        file.write(0, b"new")
        with allow_refusal():
            assert read_with_sendfile(source.fileno()) == b"new"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Linux sends no request")
def test_copy_without_fanotify_does_not_end_at_the_cached_size(start_mount, file):
    mount = start_mount("--allow-cached-size", launcher=WITHOUT_FANOTIFY)
    with open(f"{mount.path}{file.path}", "r+b") as source, pause_processes(mount.process.pid):
        file.append(b"data")
        assert read_with_sendfile(source.fileno()) == b"data"


@NEEDS_ROOT
@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="Linux returns the cached pages"
)
def test_read_of_an_expired_version_returns_no_short_count_to_an_unknown_caller(
    private_cluster, start_mount
):
    mount = start_mount(cluster=private_cluster, launcher=WITHOUT_PTRACE)
    with piecelog.connect(private_cluster.config) as client:
        file = client.create("/grid")
        file.set_retention(window=0, history_bytes=0)
        file.write(0, b"x" * 8 * MIB)
        with (mount.path / "grid").open("rb", buffering=0) as stream:
            stream.read(1)
            with pause_processes(mount.process.pid):
                file.truncate(0)
                wait_until(lambda: is_expired(file, 1))
            with suppress(OSError):
                if (byte_count := len(stream.read(8 * MIB - 1))) < 8 * MIB - 1:
                    pytest.fail(f"the read returned only {byte_count} bytes")
