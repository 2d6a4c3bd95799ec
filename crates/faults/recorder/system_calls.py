"""The ways in which the mount's actors open, lock, write and read files."""

import errno
import fcntl
import mmap
import os
import random
import struct
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

# The kernel splits a call with more than 256 buffers into several requests.
BUFFER_COUNTS = (1, 1, 2, 600)


@contextmanager
def open_descriptor(path: str, flags: int) -> Iterator[int]:
    descriptor = os.open(path, flags, 0o644)
    try:
        yield descriptor
    finally:
        close_descriptor(descriptor)


def close_descriptor(descriptor: int) -> None:
    with suppress(OSError):
        os.close(descriptor)


def split_buffer(buffer: bytes | bytearray) -> list[memoryview]:
    part_bytes = -(-len(buffer) // random.choice(BUFFER_COUNTS))
    view = memoryview(buffer)
    return [view[start : start + part_bytes] for start in range(0, len(view), part_bytes)]


def write_once(descriptor: int, data: bytes, offset: int) -> None:
    buffers = split_buffer(data)
    if len(buffers) == 1:
        byte_count = os.pwrite(descriptor, data, offset)
    else:
        byte_count = os.pwritev(descriptor, buffers, offset)
    check_write_length(descriptor, byte_count, len(data))


def write_at_position(descriptor: int, data: bytes) -> None:
    buffers = split_buffer(data)
    byte_count = os.write(descriptor, data) if len(buffers) == 1 else os.writev(descriptor, buffers)
    check_write_length(descriptor, byte_count, len(data))


def check_write_length(descriptor: int, byte_count: int, expected_count: int) -> None:
    """A short write is a failed one, whose error `fsync` must return."""
    if byte_count < expected_count:
        os.fsync(descriptor)
        raise OSError(f"only {byte_count} of {expected_count} bytes were written, without an error")


@contextmanager
def report_mount_exit(descriptor: int) -> Iterator[None]:
    """Linux denies a read that is pending when the mount is killed. Raise EIO instead."""
    try:
        yield
    except PermissionError:
        require_original_mount(descriptor)
        raise


def read_unvectored(descriptor: int, offset: int, length: int) -> bytes:
    with report_mount_exit(descriptor):
        return os.pread(descriptor, length, offset)


def read_once(descriptor: int, offset: int, length: int) -> bytes:
    buffer = bytearray(length)
    with report_mount_exit(descriptor):
        return bytes(buffer[: os.preadv(descriptor, split_buffer(buffer), offset)])


def read_fully(descriptor: int, offset: int, length: int) -> bytes:
    data = b""
    while chunk := read_unvectored(
        descriptor, offset + len(data), min(length - len(data), 4 << 20)
    ):
        data += chunk
    return data


def read_mapping(descriptor: int, offset: int, length: int) -> bytes:
    """The kernel copies from the mapping, so that an unreadable page gives EFAULT, not SIGBUS."""
    if (size := os.fstat(descriptor).st_size) == 0:
        return b""
    with (
        mmap.mmap(descriptor, size, prot=mmap.PROT_READ) as mapping,
        open(os.memfd_create("copy"), "r+b", buffering=0) as copy,
    ):
        while (start := offset + copy.tell()) < min(offset + length, size):
            with memoryview(mapping) as view, view[start : offset + length] as part:
                copy.write(part)
        return read_fully(copy.fileno(), 0, length)


def read_with_sendfile(descriptor: int, offset: int, length: int) -> bytes:
    with open(os.memfd_create("copy"), "r+b", buffering=0) as copy:
        return read_fully(copy.fileno(), 0, os.sendfile(copy.fileno(), descriptor, offset, length))


def read_with_splice(descriptor: int, offset: int, length: int) -> bytes:
    reader, writer = os.pipe()
    with open(reader, "rb"), open(writer, "wb"):
        return os.read(reader, os.splice(descriptor, writer, length, offset))


def require_running_mount(descriptor: int) -> None:
    """Fail if the mount of `descriptor` has exited, because Linux then answers from its cache."""
    os.fsync(descriptor)


def require_original_mount(descriptor: int) -> None:
    """Fail if the fault runner has killed the mount of `descriptor`, even if it has been resumed."""
    directories = Path(os.readlink(f"/proc/self/fd/{descriptor}")).parents
    if any(os.path.exists(f"{directory}.killed") for directory in reversed(directories)):
        raise OSError(errno.EIO, "the mount was killed")


def set_range_lock(descriptor: int, flags: int) -> None:
    """Like `fcntl.lockf`, but the lock belongs to the descriptor, so it excludes other threads."""
    command = fcntl.F_OFD_SETLK if flags & fcntl.LOCK_NB else fcntl.F_OFD_SETLKW
    lock_type = fcntl.F_UNLCK if flags & fcntl.LOCK_UN else fcntl.F_WRLCK
    fcntl.fcntl(descriptor, command, struct.pack("hhqqi4x", lock_type, os.SEEK_SET, 0, 1, 0))
