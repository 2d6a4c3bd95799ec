"""The calls that Linux may answer from its cached size and pages."""

import errno
import os
from contextlib import contextmanager

MIB = 1 << 20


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
