"""Linux abandons a large call at an inaccessible page. Its remainder answers no later call."""

import ctypes
import errno
import mmap
import os
import platform
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from mount_calls import IOCB_CMD_PREAD, MIB, submit_call, submit_calls

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="system call numbers differ")
LIBC = ctypes.CDLL(None)
READ_WRITE = mmap.PROT_READ | mmap.PROT_WRITE
MAX_ATTEMPT_COUNT = 50

READ_CALLS = {
    "read": lambda descriptor, buffer, _: os.readv(descriptor, [buffer]),
    "pread": lambda descriptor, buffer, offset: LIBC.pread(descriptor, buffer, len(buffer), offset),
    "preadv": lambda descriptor, buffer, offset: os.preadv(descriptor, [buffer], offset),
    "io_submit": lambda *arguments: submit_call(IOCB_CMD_PREAD, *arguments),
}
WRITE_CALLS = {
    "write": lambda descriptor, buffer, _: os.write(descriptor, buffer),
    "pwrite": os.pwrite,
}


def allocate_buffer(length):
    return (ctypes.c_char * length).from_buffer(mmap.mmap(-1, length))


def protect_from(buffer, offset, protection):
    assert LIBC.mprotect(ctypes.byref(buffer, offset), len(buffer) - offset, protection) == 0


@pytest.mark.parametrize("read", READ_CALLS.values(), ids=READ_CALLS)
@pytest.mark.parametrize("is_same_buffer", [False, True])
def test_read_after_an_abandoned_read_returns_the_latest_version(path, file, read, is_same_buffer):
    file.write(0, b"A" * 4 * MIB)
    buffer = allocate_buffer(3 * MIB)
    with path.open("r+b") as stream:
        protect_from(buffer, MIB, 0)
        assert read(stream.fileno(), buffer, 0) == MIB
        protect_from(buffer, MIB, READ_WRITE)
        file.write(MIB, b"BBBB")
        buffer = buffer if is_same_buffer else allocate_buffer(8)
        assert read(stream.fileno(), buffer, MIB) == len(buffer)
        assert buffer[:8] == b"BBBBAAAA"


def test_write_after_an_abandoned_read_is_stored_and_read(path, file):
    file.write(0, b"A" * 3 * MIB)
    buffer = allocate_buffer(3 * MIB)
    protect_from(buffer, MIB, 0)
    with path.open("r+b") as stream:
        assert os.preadv(stream.fileno(), [buffer], 0) == MIB
        os.pwrite(stream.fileno(), b"BBBB", MIB)
        assert os.pread(stream.fileno(), 4, MIB) == file.read(MIB, 4).data == b"BBBB"


def test_block_that_another_block_of_its_submission_could_continue_is_refused(path, file):
    file.write(0, b"A" * 6 * MIB)
    first, second = allocate_buffer(3 * MIB), allocate_buffer(3 * MIB)
    with path.open("r+b") as stream:
        for offset, expected in ((MIB, -errno.EPERM), (3 * MIB, 3 * MIB)):
            results = submit_calls(IOCB_CMD_PREAD, stream.fileno(), {0: first, offset: second})
            assert results == [expected, 3 * MIB]
    assert first.raw == second.raw == b"A" * 3 * MIB


def count_written_bytes():
    return int(Path("/proc/thread-self/io").read_text().partition("wchar:")[2].split()[0])


def abandon_write(stream, file, write, buffer):
    """Write `buffer` to the emptied file, and revoke its end once the mount has stored it.

    Return the offset at which Linux has abandoned the call.
    """

    def protect_after_commit():
        while file.stat().size == 0:
            pass
        protect_from(buffer, len(buffer) - MIB, 0)

    with ThreadPoolExecutor(1) as executor:
        for _ in range(MAX_ATTEMPT_COUNT):
            stream.truncate(stream.seek(0))
            protection = executor.submit(protect_after_commit)
            initial_count = count_written_bytes()
            assert write(stream.fileno(), buffer, 0) == len(buffer)
            byte_count = count_written_bytes() - initial_count
            protection.result()
            protect_from(buffer, 0, READ_WRITE)
            if byte_count < len(buffer):
                return byte_count
    pytest.fail("every write returned before its buffer was revoked")


@pytest.mark.parametrize("write", WRITE_CALLS.values(), ids=WRITE_CALLS)
@pytest.mark.parametrize("mode", ["wb", "ab"])
@pytest.mark.parametrize("is_same_buffer", [False, True])
def test_write_after_an_abandoned_write_is_stored(path, file, write, mode, is_same_buffer):
    buffer = allocate_buffer(32 * MIB)
    with path.open(mode, buffering=0) as stream:
        offset = stream.seek(abandon_write(stream, file, write, buffer))
        buffer[:4] = b"BBBB"
        data = buffer if is_same_buffer else b"BBBB"
        assert write(stream.fileno(), data, offset) == len(data)
    assert file.read(len(buffer) if mode == "ab" else offset, len(data)).data == bytes(data)
    file.truncate(0)


def test_count_of_an_abandoned_write_is_what_it_stored(path, file):
    with path.open("wb", buffering=0) as stream:
        abandon_write(stream, file, WRITE_CALLS["write"], allocate_buffer(32 * MIB))
        assert stream.tell() == file.stat().size == 32 * MIB
