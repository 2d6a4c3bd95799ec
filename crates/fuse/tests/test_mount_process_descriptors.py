"""Several descriptors of one file in one process."""

import fcntl
import mmap
import os
import subprocess
import sys

import pytest
from mount_calls import read_with_sendfile

LOCK_AND_READ = """import fcntl, os, sys
lock_file = open(sys.argv[2]) if sys.argv[2:] else 0
fcntl.lockf(lock_file, fcntl.LOCK_SH)
os.write(1, os.pread(int(sys.argv[1]), 3, 0))"""


def test_lock_of_an_inherited_descriptor_advances_the_other_inherited_one(path, file):
    file.write(0, b"old")
    with path.open("rb") as lock_file, path.open("rb") as reader:
        file.write(0, b"new")
        command = [sys.executable, "-c", LOCK_AND_READ, str(reader.fileno())]
        output = subprocess.check_output(command, stdin=lock_file, pass_fds=[reader.fileno()])
    assert output == b"new"


def test_lock_of_a_new_descriptor_keeps_the_unread_version_of_the_parent(path, file):
    file.write(0, b"old")
    with path.open("rb") as reader:
        file.write(0, b"new")
        command = [sys.executable, "-c", LOCK_AND_READ, str(reader.fileno()), path]
        subprocess.check_output(command, pass_fds=[reader.fileno()])
        assert reader.read() == b"old"


def test_process_reads_its_appends_in_their_order(path):
    with path.open("ab", buffering=0) as first, path.open("ab", buffering=0) as second:
        for stream, data in [(first, b"1"), (second, b"2"), (first, b"3")]:
            stream.write(data)
        assert path.read_bytes() == b"123"


@pytest.mark.parametrize("previous_holder", ["parent", "child"])
def test_lock_keeps_the_version_that_the_parent_reads_after_an_unlock(path, file, previous_holder):
    def read_in_child():
        command = [sys.executable, "-c", LOCK_AND_READ, "0"]
        return subprocess.run(command, stdin=reader, capture_output=True, check=False)

    with path.open("rb", buffering=0) as reader:
        file.write(0, b"old")
        if previous_holder == "parent":
            fcntl.lockf(reader, fcntl.LOCK_SH)
            fcntl.lockf(reader, fcntl.LOCK_UN)
        else:
            assert read_in_child().stdout == b"old"
        prefix = reader.read(1)
        file.write(0, b"new")
        assert b"Stale file handle" in read_in_child().stderr
        assert prefix + reader.read(2) == b"old"


@pytest.mark.parametrize("read_file", [read_with_sendfile, lambda file: os.pread(file, 3, 0)])
@pytest.mark.parametrize("first_command", [["cat"], [sys.executable, "-c", LOCK_AND_READ, "0"]])
def test_lock_keeps_the_version_whose_cached_pages_the_parent_has_read(
    path, file, read_file, first_command
):
    file.write(0, b"old")
    with path.open("rb") as reader:
        assert subprocess.check_output(first_command, stdin=reader) == b"old"
        assert read_file(reader.fileno()) == b"old"
        file.write(0, b"new")
        command = [sys.executable, "-c", LOCK_AND_READ, "0"]
        child = subprocess.run(command, stdin=reader, capture_output=True, check=False)
        assert read_file(reader.fileno()) == b"old"
        assert b"Stale file handle" in child.stderr


def test_workers_share_a_descriptor_until_its_version_is_superseded(path, file):
    with path.open("rb") as reader:
        file.write(0, b"one")
        command = [sys.executable, "-c", LOCK_AND_READ, "0"]
        for _ in range(2):
            assert subprocess.check_output(command, stdin=reader) == b"one"
        file.write(0, b"two")
        child = subprocess.run(command, stdin=reader, capture_output=True, check=False)
        assert (child.stdout, b"Stale file handle" in child.stderr) == (b"", True)


def test_lock_keeps_the_version_of_a_mapping_once_the_parent_has_read_it(path, file):
    def read_in_child():
        command = [sys.executable, "-c", LOCK_AND_READ, "0"]
        return subprocess.run(command, stdin=reader, capture_output=True, check=False)

    file.write(0, b"one")
    with path.open("rb") as reader, mmap.mmap(reader.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        file.write(0, b"two")
        assert read_in_child().stdout == mapping[:] == b"two"
        file.write(0, b"six")
        child = read_in_child()
        assert mapping[:] == b"two"
        assert b"Stale file handle" in child.stderr
