"""The calls that use the kernel's size and pages of a file do not return an earlier version."""

import errno
import fcntl
import mmap
import os
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from cluster_fixtures import wait_until

MIB = 1 << 20


def read_with_sendfile(descriptor):
    with open(os.memfd_create("output"), "rb") as output:
        os.sendfile(output.fileno(), descriptor, 0, MIB)
        return os.pread(output.fileno(), MIB, 0)


def test_sendfile_from_a_writable_descriptor_returns_no_overwritten_bytes(path, file):
    file.truncate(3)
    with path.open("r+b", buffering=0) as stream:
        for data in (b"old", b"new"):
            file.write(0, data)
            try:
                assert read_with_sendfile(stream.fileno()) == data
            except OSError as error:
                assert error.errno == errno.EINVAL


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


def copy_range(source, path, offset, length):
    with path.with_name("copy").open("w+b") as target:
        os.copy_file_range(source, target.fileno(), length, offset, 0)
        return target.read()


def test_copy_from_a_writable_descriptor_is_not_truncated_to_an_earlier_size(source, path, file):
    file.write(0, b"new and longer")
    try:
        assert copy_range(source, path, 0, MIB) == b"new and longer"
    except OSError as error:
        assert error.errno == errno.EINVAL
    assert copy_range(source, path, 0, MIB) == b"new and longer"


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


@pytest.mark.parametrize("options", [[], ["--batch-writes"]])
@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_copy_reflects_a_write_through_another_descriptor(start_mount, file, mode, options):
    path = start_mount(*options).path / file.path[1:]
    with path.open("r+b") as source, path.open(mode, buffering=0) as writer:
        for offset in range(10):
            writer.write(bytes([offset + 1]))
            if options:
                os.fsync(writer)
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
