"""Quotas give EDQUOT and EXDEV on the mount, and limit what `df` reports."""

import errno
import os
import subprocess

import pytest

MIB = 1 << 20


@pytest.fixture
def limited(path, file, client):
    """A directory with a quota of 4 MiB and 3 files."""
    directory = path.with_name("limited")
    directory.mkdir()
    client.set_quota(f"{os.path.dirname(file.path)}/limited", max_bytes=4 * MIB, max_files=3)
    return directory


def assert_error(expected, function, *arguments):
    with pytest.raises(OSError) as error:
        function(*arguments)
    assert error.value.errno == expected


def test_growth_fails_until_a_removal_makes_room(limited):
    (limited / "a").write_bytes(bytes(3 * MIB))
    with (limited / "b").open("wb", buffering=0) as stream:
        stream.truncate(MIB)
        stream.write(b"overwrite")
        assert_error(errno.EDQUOT, stream.truncate, MIB + 1)
    assert_error(errno.EDQUOT, (limited / "c").write_bytes, b"x")
    assert_error(errno.EDQUOT, (limited / "d").mkdir)
    (limited / "a").unlink()
    (limited / "d").write_bytes(bytes(3 * MIB))


def test_mv_copies_a_file_into_a_quota(limited, path):
    path.write_bytes(b"data")
    assert_error(errno.EXDEV, path.rename, limited / "grid")
    assert_error(errno.EXDEV, os.link, path, limited / "grid")
    subprocess.run(["mv", path, limited], check=True)
    assert (limited / "grid").read_bytes() == b"data"


def test_statvfs_reports_the_quota(limited):
    (limited / "a").write_bytes(bytes(MIB))
    status = os.statvfs(limited)
    assert (status.f_blocks * status.f_frsize, status.f_bavail * status.f_frsize) == (
        4 * MIB,
        3 * MIB,
    )
    assert (status.f_files, status.f_ffree) == (3, 2)
    assert os.statvfs(limited.parent).f_blocks > status.f_blocks
