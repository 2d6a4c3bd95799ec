"""The calls that Linux may answer from its cached size and pages."""

import ctypes
import errno
import os
import select
import struct
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from cluster_fixtures import wait_until

MIB = 1 << 20
WITHOUT_PTRACE = ["setpriv", "--bounding-set=-sys_ptrace"]
WITHOUT_FANOTIFY = ["strace", "-Df", "-o", os.devnull, "--seccomp-bpf", "--trace=fanotify_init"]
WITHOUT_FANOTIFY += ["--inject=fanotify_init:error=EPERM"]
# These numbers are those of x86-64.
SYS_IO_SETUP, SYS_IO_DESTROY, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = range(206, 210)
IOCB_CMD_PREAD, IOCB_CMD_PWRITE = range(2)
FAN_CLASS_PRE_CONTENT, FAN_MARK_ADD, FAN_ACCESS_PERM = 8, 1, 0x20000
IOCB_STRUCTURE = struct.Struct("12xIH2xIQQq16x")
FLOCK_STRUCTURE = struct.Struct("hhqqi")


def read_with_sendfile(descriptor):
    with open(os.memfd_create("output"), "rb") as output:
        os.sendfile(output.fileno(), descriptor, 0, MIB)
        return os.pread(output.fileno(), MIB, 0)


@contextmanager
def allow_refusal():
    """After EINVAL, programs use `read` instead."""
    try:
        yield
    except OSError as error:
        assert error.errno == errno.EINVAL


@contextmanager
def expect_error(number):
    with pytest.raises(OSError) as error:
        yield
    assert error.value.errno == number


@contextmanager
def open_failing(path, mode, *error_numbers):
    """Open an unbuffered file of which a write will fail, so that its close must fail too."""
    stream = open(path, mode, buffering=0)  # noqa: SIM115
    try:
        yield stream
    except BaseException:
        with suppress(OSError):
            stream.close()
        raise
    with pytest.raises(OSError) as error:
        stream.close()
    assert error.value.errno in error_numbers


def copy_range(source, path, offset, length):
    with path.with_name("copy").open("w+b") as target:
        os.copy_file_range(source, target.fileno(), length, offset, 0)
        return target.read()


@contextmanager
def delay_copy(executor, source, path, offset):
    """Yield the future of a copy, which has used the kernel's size but has yet to reach the mount."""
    library = ctypes.CDLL(None)
    with (
        open(library.fanotify_init(FAN_CLASS_PRE_CONTENT, os.O_RDWR), "rb", buffering=0) as group,
        path.with_name("copy").open("wb") as target,
    ):
        mask = ctypes.c_uint64(FAN_ACCESS_PERM)
        assert library.fanotify_mark(group.fileno(), FAN_MARK_ADD, mask, source, None) == 0
        copy = executor.submit(os.copy_file_range, source, target.fileno(), MIB, offset)
        wait_until(lambda: select.select([group], [], [], 0)[0])
        yield copy
        # Closing the group allows the event.
        group.close()
        copy.exception()


def submit_call(command, descriptor, buffer, offset, flags=0):
    return submit_calls(command, descriptor, {offset: buffer}, flags)[0]


def submit_calls(command, descriptor, buffers, flags=0):
    """Return the byte count or the negated error number of each call of one `io_submit`.

    `buffers` has the buffer for each offset.
    """
    blocks = [
        IOCB_STRUCTURE.pack(flags, command, descriptor, ctypes.addressof(data), len(data), offset)
        for offset, data in buffers.items()
    ]
    call_kernel, context, count = ctypes.CDLL(None).syscall, ctypes.c_ulong(), len(blocks)
    events = (ctypes.c_long * 4 * count)()
    assert call_kernel(SYS_IO_SETUP, count, ctypes.byref(context)) == 0
    assert call_kernel(SYS_IO_SUBMIT, context, count, (ctypes.c_char_p * count)(*blocks)) == count
    assert call_kernel(SYS_IO_GETEVENTS, context, count, count, events, None) == count
    assert call_kernel(SYS_IO_DESTROY, context) == 0
    return [event[2] for event in events]


def is_mounted(path):
    """Unlike `Path.is_mount`, this sends no request to the mount."""
    return f" {path} " in Path("/proc/self/mountinfo").read_text()


def is_waiting_for_mount(thread_id):
    """Return whether the thread is blocked in a FUSE request, or on a page that one will fill."""
    function = Path(f"/proc/{thread_id}/wchan").read_text()
    return any(name in function for name in ("request_wait", "fuse", "folio_wait", "page_bit"))


def submit_blocked_call(executor, function, *arguments):
    """Return the future of `function`, once that waits for a mount."""

    def run_call():
        thread_ids.append(threading.get_native_id())
        return function(*arguments)

    thread_ids = []
    future = executor.submit(run_call)
    wait_until(lambda: future.done() or thread_ids and is_waiting_for_mount(thread_ids[0]))
    assert not future.done(), future.exception()
    return future
