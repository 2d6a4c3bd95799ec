"""Opens that share a node, as through /proc/PID/fd or a bind mount of one file."""

import errno
import os
from contextlib import ExitStack
from pathlib import Path

import pytest


@pytest.fixture
def alias(path, file):
    """A path that always names the same node."""
    file.write(0, b"old content")
    descriptor = os.open(path, os.O_PATH)
    yield Path(f"/dev/fd/{descriptor}")
    os.close(descriptor)


def assert_stale(path, mode):
    with pytest.raises(OSError) as error:
        path.open(mode)
    assert error.value.errno == errno.ESTALE


def test_snapshot_keeps_its_size_after_the_first_open_is_closed(alias, file):
    with ExitStack() as stack:
        with alias.open("rb"):
            second = stack.enter_context(alias.open("rb"))
        file.truncate(3)
        os.fchmod(second.fileno(), 0o600)
        assert second.read() == b"old content"


def test_open_that_needs_another_version_is_refused(alias, file):
    with alias.open("r+b"), alias.open("ab"):
        assert_stale(alias, "rb")
    with alias.open("rb") as reader:
        assert_stale(alias, "wb")
        file.write(0, b"new")
        assert_stale(alias, "rb")
        assert reader.read() == b"old content"


def test_each_successive_reader_pins_the_latest_version(alias, file):
    for count in range(1, 4):
        with alias.open("wb") as writer:
            writer.write(b"old" * count)
        with alias.open("rb") as reader:
            file.write(0, b"new" * 5)
            assert os.fstat(reader.fileno()).st_size == 3 * count
            assert reader.read() == b"old" * count
