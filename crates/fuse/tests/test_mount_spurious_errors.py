"""The checks of the mount refuse no valid call."""

import fcntl
import os
import struct
import subprocess
import sys
import time
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from contextlib import suppress

import pytest

REQUIRES_ROOT = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


def test_tag_pattern_keeps_its_inode_unless_another_version_is_open(path, file):
    pattern_path = path.with_name("grid@step-*")
    file.write(0, b"0")
    file.add_tag("step-0")
    inode = pattern_path.stat().st_ino
    with pattern_path.open("rb") as old:
        file.write(0, b"1")
        file.add_tag("step-1")
        with pattern_path.open("rb") as new:
            assert os.fstat(new.fileno()).st_ino != os.fstat(old.fileno()).st_ino == inode
            assert (old.read(), new.read()) == (b"0", b"1")
    with pattern_path.open("rb") as new:
        assert os.fstat(new.fileno()).st_ino == inode


def test_empty_file_reopens_with_o_trunc_after_another_mount_moves_it(paths):
    with paths[0].open("wb") as log:
        directory = paths[1].parent.rename(paths[1].parent.with_suffix(".running"))
        with open(f"/proc/self/fd/{log.fileno()}", "wb") as stream:
            stream.write(b"result")
    assert (directory / "grid").read_bytes() == b"result"


@REQUIRES_ROOT
def test_submount_survives_two_renames_by_one_thread(path):
    (path.with_name("job") / "scratch").mkdir(parents=True)
    source = """import os, subprocess
subprocess.run(["mount", "-t", "tmpfs", "none", "job/scratch"], check=True)
os.mkdir("job/scratch/result")
os.rename("job", "running")
os.rename("running", "done")
print(*os.listdir("done/scratch"))"""
    command = ["unshare", "--mount", sys.executable, "-c", source]
    assert subprocess.check_output(command, cwd=path.parent) == b"result\n"


@pytest.mark.parametrize(
    ("mount_index", "second_command"),
    [
        (0, fcntl.F_OFD_SETLKW),
        (1, fcntl.F_OFD_SETLKW),
        (1, fcntl.F_SETLKW),
    ],
)
def test_cycle_with_an_ofd_lock_is_no_deadlock(paths, mount_index, second_command):
    def set_lock(stream, offset, lock_type=fcntl.F_WRLCK):
        command = fcntl.F_OFD_SETLKW if stream is first else second_command
        fcntl.fcntl(stream, command, struct.pack("hhqqi4x", lock_type, 0, offset, 1, 0))

    with (
        paths[0].open("r+b") as first,
        paths[mount_index].open("r+b") as second,
        ThreadPoolExecutor() as executor,
    ):
        # No interface shows that a request has reached its log group, so the delay increases.
        for delay in [0.2, 1]:
            set_lock(first, 0)
            set_lock(second, 1)
            requests = []
            for stream, offset in [(first, 1), (second, 0)]:
                requests.append(executor.submit(set_lock, stream, offset))
                wait(requests, delay, FIRST_COMPLETED)
            set_lock(first, 0, fcntl.F_UNLCK)
            set_lock(second, 1, fcntl.F_UNLCK)
            for request in requests:
                request.result()
            set_lock(first, 1, fcntl.F_UNLCK)
            set_lock(second, 0, fcntl.F_UNLCK)


def test_creating_open_succeeds_while_another_client_removes_its_path(path, client, file):
    def create_repeatedly():
        deadline = time.monotonic() + 4
        while time.monotonic() < deadline:
            os.close(os.open(path, os.O_WRONLY | os.O_CREAT))

    with ThreadPoolExecutor() as executor:
        creations = executor.submit(create_repeatedly)
        while wait([creations], timeout=0.005).not_done:
            with suppress(FileNotFoundError):
                client.remove(file.path)
        creations.result()
