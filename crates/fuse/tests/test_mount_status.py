"""The times and the link count that `stat` reports."""

import fcntl
import os
import time

import pytest


def get_current_time_ns():
    """The store's times have whole milliseconds."""
    return time.time_ns() // 10**6 * 10**6


@pytest.mark.parametrize("name", ["grid", "directory"])
def test_every_change_advances_the_change_time(paths, name):
    paths[0].with_name("directory").mkdir()
    path, other_path = (path.with_name("moved") for path in paths)
    for change_entry in (
        lambda: path.with_name(name).rename(path),
        lambda: os.utime(path, (1, 1)),
        lambda: os.utime(path, (2**32, 2**32)),
        lambda: path.chmod(0o700),
        lambda: (path if name == "grid" else path / "child").write_text("data"),
    ):
        start_time = get_current_time_ns()
        change_entry()
        assert start_time <= other_path.stat().st_ctime_ns <= time.time_ns()


def test_modification_time_lies_within_its_call(path):
    with path.open("wb", buffering=0) as stream:
        changes = [lambda: path.write_bytes(b"")] * 3 + [lambda: stream.write(b"x")] * 30
        for change_file in changes:
            start_time = get_current_time_ns()
            change_file()
            assert start_time <= path.stat().st_mtime_ns <= time.time_ns()


@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_only_a_file_without_a_path_has_no_link(paths, mode):
    with paths[0].open(mode) as stream:
        moved = paths[1].rename(paths[1].with_name("moved"))
        assert os.fstat(stream.fileno()).st_nlink == 1
        stream.read()
        moved.unlink()
        fcntl.flock(stream, fcntl.LOCK_EX)
        assert os.fstat(stream.fileno()).st_nlink == 0
    paths[0].touch()
    with paths[1].open(mode) as stream:
        moved.touch()
        stream.read()
        moved.rename(paths[1])
        assert os.fstat(stream.fileno()).st_nlink == 0
