"""The calls that Linux may answer from its cached size and pages."""

import ctypes
import errno
import os
import struct
from contextlib import contextmanager

import pytest

MIB = 1 << 20
WITHOUT_PTRACE = ["setpriv", "--bounding-set=-sys_ptrace"]
WITHOUT_FANOTIFY = ["strace", "-Df", "-o", os.devnull, "--seccomp-bpf", "--trace=fanotify_init"]
WITHOUT_FANOTIFY += ["--inject=fanotify_init:error=EPERM"]
# These numbers are those of x86-64.
SYS_IO_SETUP, SYS_IO_DESTROY, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = range(206, 210)
IOCB_CMD_PREAD, IOCB_CMD_PWRITE = range(2)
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


def copy_range(source, path, offset, length):
    with path.with_name("copy").open("w+b") as target:
        os.copy_file_range(source, target.fileno(), length, offset, 0)
        return target.read()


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
