"""The calls that use the kernel's size and pages of a file do not return an earlier version."""

import fcntl
import mmap
import os
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from cluster_fixtures import wait_until
from mount_calls import MIB, WITHOUT_FANOTIFY, allow_refusal, copy_range, read_with_sendfile

# Only a mount with fanotify caches pages of the latest version.
NEEDS_ROOT = pytest.mark.skipif(os.geteuid() != 0, reason="fanotify needs root")
NEEDS_PAGES = pytest.mark.parametrize("path", [pytest.param([], marks=NEEDS_ROOT)], indirect=True)


@pytest.fixture(params=[[], WITHOUT_FANOTIFY], ids=["guarded", "unguarded"])
def path(request, start_mount, file):
    options = ["--allow-cached-size"] if request.param else []
    return start_mount(*options, launcher=request.param).path / file.path[1:]


def test_sendfile_from_a_writable_descriptor_returns_no_overwritten_bytes(path, file):
    file.truncate(3)
    with path.open("r+b", buffering=0) as stream:
        for data in (b"old", b"new"):
            file.write(0, data)
            with allow_refusal():
                assert read_with_sendfile(stream.fileno()) == data


def test_reader_without_fstat_gets_the_size_of_its_version(path, file):
    def write_growing_versions():
        for size in range(1, 256):
            file.write(0, bytes([size]) * size)

    with ThreadPoolExecutor(1) as executor:
        writer = executor.submit(write_growing_versions)
        while not writer.done():
            descriptor = os.open(path, os.O_RDONLY)
            data = read_with_sendfile(descriptor)
            os.close(descriptor)
            assert data == bytes([len(data)]) * len(data)
        writer.result()


@pytest.fixture
def source(path, file):
    """A read-write descriptor of a file of three bytes."""
    file.write(0, b"old")
    with path.open("r+b", buffering=0) as stream:
        yield stream.fileno()


def test_copy_from_a_writable_descriptor_is_not_truncated_to_an_earlier_size(source, path, file):
    file.write(0, b"new and longer")
    with allow_refusal():
        assert copy_range(source, path, 0, MIB) == b"new and longer"
    with path.with_name("parts").open("wb") as target:
        assert [os.copy_file_range(source, target.fileno(), size) for size in (2, MIB)] == [2, 12]
    assert path.with_name("parts").read_bytes() == b"new and longer"


@pytest.mark.parametrize(
    "observe_file",
    [
        pytest.param(lambda source, path: os.fstat(source), id="fstat"),
        pytest.param(lambda source, path: path.stat(), id="stat"),
        pytest.param(lambda source, path: path.read_bytes(), id="open"),
        pytest.param(lambda source, path: os.pread(source, MIB, 0), id="read"),
        pytest.param(lambda source, path: copy_range(source, path, 0, 3), id="copy"),
        pytest.param(lambda source, path: fcntl.lockf(source, fcntl.LOCK_SH), id="fcntl"),
        pytest.param(lambda source, path: fcntl.flock(source, fcntl.LOCK_EX), id="flock"),
    ],
)
def test_copy_reflects_the_writes_before_any_other_call(source, path, file, observe_file):
    for index in range(10):
        offset = file.append(bytes([index])).offset
        observe_file(source, path)
        assert copy_range(source, path, offset, MIB) == bytes([index])


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_copy_reflects_a_write_through_another_descriptor(path, mode):
    with path.open("r+b") as source, path.open(mode, buffering=0) as writer:
        for offset in range(10):
            writer.write(bytes([offset + 1]))
            assert copy_range(source.fileno(), path, offset, MIB) == bytes([offset + 1])


def test_copy_reflects_the_writes_of_a_process_that_has_closed_the_file(source, path):
    for offset in range(3, 10):
        subprocess.run(["sh", "-c", f"printf {offset} >> $0", path], check=True)
        assert copy_range(source, path, offset, MIB) == str(offset).encode()


def test_copy_follows_the_writes_of_another_machine(source, path, file):
    for data in (b"first", b"second"):
        offset = file.append(data).offset
        wait_until(lambda offset=offset: copy_range(source, path, offset, MIB))
        assert copy_range(source, path, offset, MIB) == data


@NEEDS_PAGES
def test_sendfile_returns_no_overwritten_page_of_a_private_mapping(source, path, file):
    with mmap.mmap(source, 3, access=mmap.ACCESS_COPY) as mapping, path.open("r+b") as writer:
        for data in (b"one", b"two"):
            assert mapping[:] != data
            os.pwrite(writer.fileno(), data, 0)
            assert mapping[:] == read_with_sendfile(source) == data
        file.write(0, b"new")
        wait_until(lambda: mapping[:] == b"new")


def test_seek_is_exact_although_a_larger_size_reaches_the_kernel_late(start_mount, file):
    mount, generator = start_mount(), random.Random(1)
    path = mount.path / file.path[1:]
    with ExitStack() as stack, ThreadPoolExecutor() as executor:
        # Many descriptors make the notifications last long enough to be interrupted.
        streams = [stack.enter_context(path.open("r+b", buffering=0)) for _ in range(200)]
        for size in range(200):
            file.truncate(MIB + size)
            observer = executor.submit(path.stat)
            time.sleep(generator.uniform(0, 0.002))
            mount.process.send_signal(signal.SIGSTOP)
            try:
                file.truncate(size)
            finally:
                threading.Timer(0.002, mount.process.send_signal, [signal.SIGCONT]).start()
            assert generator.choice(streams).seek(0, os.SEEK_END) == size
            observer.result()


def load_first_page(descriptor):
    with mmap.mmap(descriptor, 1, access=mmap.ACCESS_COPY) as mapping:
        assert mapping[:] == b"o"


@NEEDS_PAGES
def test_write_invalidates_a_page_that_was_read_before_a_seek(source, path):
    os.ftruncate(source, 1)
    load_first_page(source)
    assert os.lseek(source, 0, os.SEEK_END) == 1
    with path.open("r+b") as writer, allow_refusal():
        os.pwrite(writer.fileno(), b"n", 0)
        assert read_with_sendfile(source) == b"n"


@NEEDS_PAGES
def test_empty_read_invalidates_truncated_pages(source, file):
    load_first_page(source)
    file.truncate(0)
    assert os.pread(source, 1, 0) == b""
    with allow_refusal():
        assert read_with_sendfile(source) == b""


@NEEDS_PAGES
def test_truncating_open_invalidates_pages(source, path):
    load_first_page(source)
    with path.open("wb"), allow_refusal():
        assert read_with_sendfile(source) == b""


@NEEDS_PAGES
def test_copy_reflects_an_append_after_a_page_read_has_lowered_the_size(source, path, file):
    with mmap.mmap(source, 3, access=mmap.ACCESS_COPY) as mapping:
        file.truncate(1)
        assert mapping[:1] == b"o"
    with path.open("ab", buffering=0) as writer:
        writer.write(b"n")
        assert copy_range(source, path, 1, MIB) == b"n"


def test_copy_from_a_reopened_descriptor_reflects_a_write(path):
    with ExitStack() as stack:
        with path.open("r+b") as first:
            second = stack.enter_context(open(f"/dev/fd/{first.fileno()}", "r+b"))
        path.write_bytes(b"new")
        assert copy_range(second.fileno(), path, 0, MIB) == b"new"


def test_copy_reflects_a_stat_while_the_file_shrinks(source, path, file):
    with ThreadPoolExecutor(1) as executor:
        for offset in range(100, 3000, 100):
            file.truncate(offset + 12)
            truncations = executor.map(file.truncate, range(offset + 11, offset, -1))
            path.stat()
            assert copy_range(source, path, offset, 1) == b"\0"
            list(truncations)


def test_mount_exits_if_it_is_killed_while_pages_are_read_and_invalidated(cluster, tmp_path, file):
    file.write(0, bytes(8 * MIB))
    script = "import mmap, os, sys; file = os.open(sys.argv[1], os.O_RDWR)\nwhile True: "
    read_pages = "mmap.mmap(file, 0, access=mmap.ACCESS_COPY)[::4096]"
    with ExitStack() as stack:

        def start_process(*command):
            process = stack.enter_context(subprocess.Popen(command, env=cluster.get_environment()))
            stack.callback(process.kill)
            return process

        mount = start_process("piecelog", "mount", tmp_path)
        wait_until(tmp_path.is_mount)
        programs = [
            start_process(sys.executable, "-c", script + statement, tmp_path / file.path[1:])
            for statement in ["os.pwrite(file, b'x', 0)"] + [read_pages] * 3
        ]
        stack.callback(subprocess.run, ["umount", "-c", "--force", "--lazy", tmp_path], check=True)
        time.sleep(1.5)
        assert all(program.poll() is None for program in programs)
        mount.kill()
        assert mount.wait(30) == -signal.SIGKILL


def test_copy_reflects_an_append_while_other_threads_write_through_the_source(source, path):
    def write_until_closed():
        while not writer.closed:
            os.pwrite(source, b"x", 0)

    with ThreadPoolExecutor(6) as executor, path.open("ab", buffering=0) as writer:
        futures = [executor.submit(write_until_closed) for _ in range(6)]
        for offset in range(3, 100):
            writer.write(b"a")
            assert copy_range(source, path, offset, 1) == b"a"
    assert not any(future.exception() for future in futures)
