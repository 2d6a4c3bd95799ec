"""A small version can expire before its deferred pin. Its descriptor then has only the fetched content."""

import fcntl
import os
from contextlib import suppress

import pytest
from cluster_fixtures import is_expired, wait_until
from mount_calls import read_with_sendfile
from test_mount_resumption import KERNEL_VERSION

HDF5_SIGNATURE = b"\x89HDF\r\n\x1a\n"


def open_expired_version(path, file, prefix=b""):
    """Open the version `prefix + b"old"`, and let it expire by writing `prefix + b"new"`."""

    def try_open():
        version = file.write(0, prefix + b"old")
        streams.append(path.open("rb", buffering=0))
        file.write(0, prefix + b"new")
        with suppress(AssertionError):
            wait_until(lambda: is_expired(file, version), timeout=2)
            return True
        streams.pop().close()
        return False

    streams = []
    file.set_retention(0, 0)
    # On a loaded machine, the pin can precede the second write.
    wait_until(try_open)
    return streams.pop()


def test_expired_version_is_read_whole(path, file):
    with open_expired_version(path, file) as stream:
        assert os.fstat(stream.fileno()).st_size == 3
        assert read_with_sendfile(stream.fileno()) == stream.read() == b"old"


@pytest.mark.parametrize("prefix", [b"", HDF5_SIGNATURE], ids=["text", "hdf5"])
def test_shared_flock_advances_an_expired_version(path, file, prefix):
    with open_expired_version(path, file, prefix) as stream:
        fcntl.flock(stream, fcntl.LOCK_SH | fcntl.LOCK_NB)
        assert stream.read() == prefix + b"new"


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="Linux cannot resend requests")
@pytest.mark.xfail(strict=True, raises=OSError, reason="the successor lacks the content")
def test_expired_version_is_read_after_a_kill_of_the_mount(start_mount, file):
    mount = start_mount()
    path = mount.path / file.path[1:]
    stream = open_expired_version(path, file)
    try:
        mount.kill()
        path.stat()
        assert stream.read() == b"old"
    finally:
        with suppress(OSError):
            stream.close()
