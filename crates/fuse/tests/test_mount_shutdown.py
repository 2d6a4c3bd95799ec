"""A terminated mount completes its writes, and leaves no earlier version in the cache of Linux."""

import mmap
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest
from cluster_fixtures import wait_until
from mount_calls import MIB, read_with_sendfile

SOURCES = {
    "update": ("", os.O_RDWR),
    "latest": ("@", os.O_RDONLY),
    "read-only mount": ("@", os.O_RDONLY, "--read-only"),
}


@pytest.fixture(params=SOURCES.values(), ids=SOURCES)
def source(request, start_mount, file):
    """A descriptor with a cached page, whose file changed after its mount was terminated."""
    suffix, flags, *options = request.param
    file.write(0, b"old")
    mount = start_mount(*options)
    descriptor = os.open(f"{mount.path}{file.path}{suffix}", flags)
    with mmap.mmap(descriptor, 3, access=mmap.ACCESS_COPY) as mapping:
        assert mapping[:] == b"old"
    mount.stop()
    file.write(0, b"new data")
    yield descriptor
    with pytest.raises(OSError, match="not connected"):
        os.close(descriptor)


def test_sendfile_returns_no_cached_page(source):
    with pytest.raises(OSError):
        read_with_sendfile(source)


@pytest.mark.parametrize("offset", [3, 7])
def test_copies_do_not_end_at_the_cached_size(source, path, offset):
    reader, writer = os.pipe()
    with open(reader), open(writer, "w"), path.with_name("copy").open("wb") as target:
        with pytest.raises(OSError):
            os.sendfile(writer, source, offset, MIB)
        with pytest.raises(OSError):
            os.splice(source, writer, MIB, offset)
        with pytest.raises(OSError):
            os.copy_file_range(source, target.fileno(), MIB, offset)


def reload_pages(descriptor):
    for advice in (os.POSIX_FADV_DONTNEED, os.POSIX_FADV_WILLNEED):
        os.posix_fadvise(descriptor, 0, 3, advice)


CALLS = {
    "stat": os.fstat,
    "seek": lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END),
    "write": lambda descriptor: os.pwrite(descriptor, b"old", 0),
    "read": lambda descriptor: os.pread(descriptor, 3, 0),
    "readahead": reload_pages,
    "truncate": lambda descriptor: os.ftruncate(descriptor, 3),
    "chmod": lambda descriptor: os.fchmod(descriptor, 0o644),
}


@pytest.mark.parametrize("call", CALLS.values(), ids=CALLS)
def test_calls_during_the_termination_do_not_restore_the_cache(start_mount, file, call):
    def call_until_exit(descriptor):
        while mount.process.returncode is None:
            with suppress(OSError):
                call(descriptor)
                active_descriptors.add(descriptor)

    file.write(0, b"old")
    mount, active_descriptors = start_mount(), set()
    descriptors = {os.open(f"{mount.path}{file.path}", os.O_RDWR) for _ in range(8)}
    with ThreadPoolExecutor(16) as executor, ExitStack() as stack:
        stack.callback(mount.stop)
        results = executor.map(call_until_exit, [*descriptors] * 2)
        wait_until(lambda: active_descriptors == descriptors)
    list(results)
    with open(os.devnull, "wb") as target:
        for descriptor in descriptors:
            for offset in (0, 3):
                with pytest.raises(OSError):
                    os.sendfile(target.fileno(), descriptor, offset, MIB)
            with pytest.raises(OSError):
                os.close(descriptor)


def test_termination_shortens_and_loses_no_append(start_mount, file):
    def append_until_failure(path):
        with pytest.raises(OSError), open(path, "ab", buffering=0) as stream:
            while True:
                byte_counts.append(stream.write(data))

    data, byte_counts = bytes(8 * MIB), []
    for _ in range(5):
        mount, min_count = start_mount(), len(byte_counts) + 4
        with ThreadPoolExecutor(4) as executor, ExitStack() as stack:
            stack.callback(mount.stop)
            results = executor.map(append_until_failure, [f"{mount.path}{file.path}"] * 4)
            wait_until(lambda min_count=min_count: len(byte_counts) >= min_count)
        list(results)
        assert set(byte_counts) == {len(data)}
        assert file.stat().size >= sum(byte_counts)
    file.truncate(0)


def test_termination_shortens_no_read(start_mount, file):
    def read_until_failure(path):
        with pytest.raises(OSError), open(path, "r+b") as stream:
            while True:
                byte_counts.append(len(os.pread(stream.fileno(), 64 * MIB, 0)))

    file.truncate(64 * MIB)
    mount, byte_counts = start_mount(), []
    with ThreadPoolExecutor(4) as executor, ExitStack() as stack:
        stack.callback(mount.stop)
        results = executor.map(read_until_failure, [f"{mount.path}{file.path}"] * 4)
        wait_until(lambda: len(byte_counts) >= 4)
    list(results)
    assert set(byte_counts) == {64 * MIB}


def test_mapped_pages_of_a_pinned_version_outlive_the_termination(start_mount, file):
    file.write(0, b"data")
    mount = start_mount()
    with open(f"{mount.path}{file.path}", "rb") as stream:
        mapping = mmap.mmap(stream.fileno(), 0, access=mmap.ACCESS_READ)
    assert mapping[:] == b"data"
    mount.stop()
    # A missing page gives `EFAULT` here, instead of `SIGBUS`.
    reader, writer = os.pipe()
    with mapping, open(reader, "rb") as source, open(writer, "wb", buffering=0) as target:
        target.write(mapping)
        assert source.read(4) == b"data"
