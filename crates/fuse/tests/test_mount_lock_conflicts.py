"""Shared `flock` of read-only descriptors, and deadlocks of `fcntl` locks."""

import errno
import fcntl
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from threading import get_native_id

import h5py
import pytest
from cluster_fixtures import wait_until

LOCK_BOTH_RANGES = """import fcntl, signal, sys
first_path, first_offset, second_path, second_offset = sys.argv[1:]
first, second = open(first_path, "w"), open(second_path, "w")
fcntl.lockf(first, fcntl.LOCK_EX, 1, int(first_offset))
signal.alarm(int(input("locked\\n")))
try:
    fcntl.lockf(second, fcntl.LOCK_EX, 1, int(second_offset))
except OSError as error:
    sys.exit(error.errno)"""
READ_FIELD = "import h5py, sys; print(*h5py.File(sys.argv[1])['field'])"
READ_UNTIL_LAST_STEP = """import contextlib, h5py, sys
print(flush=True)
first = 0
while first < 20:
    with contextlib.suppress(BlockingIOError), h5py.File(sys.argv[1]) as file:
        first, second = file["field"]
        assert first == second"""


@pytest.mark.parametrize("flags", [0, fcntl.LOCK_NB])
def test_shared_flock_of_the_role_reader_excludes_a_writer(path, reader_mount, file, flags):
    file.write(0, b"data" * 1000)
    with path.open("r+b") as writer, open(f"{reader_mount.path}{file.path}", "rb") as reader:
        fcntl.flock(reader, fcntl.LOCK_SH | flags)
        with pytest.raises(BlockingIOError):
            fcntl.flock(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)
        fcntl.flock(reader, fcntl.LOCK_UN)
        fcntl.flock(writer, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with pytest.raises(BlockingIOError):
            fcntl.flock(reader, fcntl.LOCK_SH | fcntl.LOCK_NB)


@pytest.mark.parametrize("userblock_size", [0, 2048])
def test_hdf5_reader_is_refused_during_an_update_and_fails_no_writer(paths, file, userblock_size):
    with h5py.File(paths[0], "w", userblock_size=userblock_size) as writer:
        writer["field"] = [1, 1]
    file.add_tag("first")
    with h5py.File(paths[1]) as earlier_reader:
        with h5py.File(paths[0], "r+") as writer:
            writer["field"][0] = 2
            writer.flush()
            command = [sys.executable, "-c", READ_FIELD, paths[1]]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            assert "BlockingIOError" in result.stderr
            with h5py.File(f"{paths[1]}@first") as reader:
                assert list(reader["field"]) == [1, 1]
            writer["field"][1] = 2
        assert list(earlier_reader["field"]) == [1, 1]
        assert subprocess.check_output(command, text=True) == "2 2\n"


def test_concurrent_hdf5_readers_see_whole_updates_and_fail_no_writer(paths):
    with h5py.File(paths[0], "w") as writer:
        writer["field"] = [0, 0]
    command = [sys.executable, "-c", READ_UNTIL_LAST_STEP, paths[1]]
    with ExitStack() as stack:
        readers = [stack.enter_context(subprocess.Popen(command, stdout=-1)) for _ in range(3)]
        for reader in readers:
            stack.callback(reader.kill)
            reader.stdout.readline()
        for step in range(1, 21):
            with h5py.File(paths[0], "r+") as writer:
                for index in range(2):
                    writer["field"][index] = step
                    writer.flush()
        assert [reader.wait(120) for reader in readers] == [0] * 3


def assert_deadlock_is_detected(paths, names, timeout=60):
    """Two processes lock byte 0 of the first of `names` and byte 1 of the second, in opposite order."""
    with ExitStack() as stack:
        processes = []
        for path, order in zip(paths, ([0, 1], [1, 0]), strict=True):
            command = [sys.executable, "-c", LOCK_BOTH_RANGES]
            for index in order:
                command += [path.with_name(names[index]), str(index)]
            process = subprocess.Popen(command, 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            processes.append(stack.enter_context(process))
            process.stdout.readline()
        for process in processes:
            process.stdin.write(b"%d\n" % timeout)
        assert sorted(process.wait() for process in processes) == [0, errno.EDEADLK]


def test_deadlock_on_one_mount_is_detected(path):
    assert_deadlock_is_detected([path, path], ["first", "second"])


def test_deadlock_on_one_file_is_detected(paths):
    assert_deadlock_is_detected(paths, ["grid", "grid"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no node knows the whole cycle")
def test_deadlock_across_mounts_and_files_is_detected(paths):
    assert_deadlock_is_detected(paths, ["first", "second"], timeout=1)


def test_close_releases_locks_while_another_thread_waits(paths):
    with (
        ThreadPoolExecutor(1) as executor,
        paths[0].open("r+b") as waiter,
        paths[1].open("r+b") as other,
    ):
        fcntl.lockf(other, fcntl.LOCK_EX, 1, 10)
        with paths[0].open("r+b") as holder:
            fcntl.lockf(holder, fcntl.LOCK_EX, 1, 0)
            wait_channel = Path(f"/proc/{executor.submit(get_native_id).result()}/wchan")
            wait = executor.submit(fcntl.lockf, waiter, fcntl.LOCK_EX, 1, 10)
            wait_until(lambda: re.search("fuse|request_wait", wait_channel.read_text()))
            os.write(holder.fileno(), b"data")
        fcntl.lockf(other, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 0)
        fcntl.lockf(other, fcntl.LOCK_UN)
        wait.result()
