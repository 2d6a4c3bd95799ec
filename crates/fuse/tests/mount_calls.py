"""The calls that Linux may answer from its cached size and pages."""

import ctypes
import errno
import os
import struct
from contextlib import contextmanager

MIB = 1 << 20
WITHOUT_PTRACE = ["setpriv", "--bounding-set=-sys_ptrace"]
# These numbers are those of x86-64.
SYS_IO_SETUP, SYS_IO_DESTROY, SYS_IO_GETEVENTS, SYS_IO_SUBMIT = range(206, 210)
IOCB_CMD_PREAD, IOCB_CMD_PWRITE = range(2)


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


def copy_range(source, path, offset, length):
    with path.with_name("copy").open("w+b") as target:
        os.copy_file_range(source, target.fileno(), length, offset, 0)
        return target.read()


def submit_call(command, descriptor, buffer, offset, flags=0):
    """Return the byte count or the negated error number of one call through `io_submit`."""
    call_kernel, context, event = ctypes.CDLL(None).syscall, ctypes.c_ulong(), (ctypes.c_long * 4)()
    address = ctypes.addressof(buffer)
    block = struct.pack("12xIH2xIQQq16x", flags, command, descriptor, address, len(buffer), offset)
    assert call_kernel(SYS_IO_SETUP, 1, ctypes.byref(context)) == 0
    assert call_kernel(SYS_IO_SUBMIT, context, 1, (ctypes.c_char_p * 1)(block)) == 1
    assert call_kernel(SYS_IO_GETEVENTS, context, 1, 1, event, None) == 1
    assert call_kernel(SYS_IO_DESTROY, context) == 0
    return event[2]
